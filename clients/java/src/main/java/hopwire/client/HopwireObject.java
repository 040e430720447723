package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * A living object, as of the cut {@code at}.
 *
 * @param historyId the transaction that last changed it, which was at {@code time}
 */
public record HopwireObject(
    String id, long seq, String historyId, Instant time, JsonNode fields, String at) {
  static HopwireObject of(JsonNode object, JsonNode at) {
    return new HopwireObject(
        object.path("id").asText(),
        object.path("seq").asLong(),
        object.path("history_id").asText(),
        Json.timeOf(object),
        object.path("fields"),
        at.asText());
  }
}
