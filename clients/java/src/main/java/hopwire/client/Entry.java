package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/** One step of an object's history, which was made by the send whose key is {@code request}. */
public record Entry(String historyId, Instant time, String request, Change change) {
  static Entry of(String object, JsonNode entry) {
    return new Entry(
        entry.path("history_id").asText(),
        Json.timeOf(entry),
        entry.path("request").asText(),
        Change.of(object, entry));
  }
}
