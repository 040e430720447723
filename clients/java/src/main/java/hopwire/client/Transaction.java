package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * A transaction from the change feed.
 *
 * @param isCommitted false if the program refused it
 * @param json all that the feed says of it, such as its caller, arguments and result
 */
public record Transaction(
    String historyId,
    Instant time,
    String object,
    String message,
    String request,
    boolean isCommitted,
    List<Change> entries,
    JsonNode json) {
  static Transaction of(JsonNode json) {
    return new Transaction(
        json.path("history_id").asText(),
        Json.timeOf(json),
        json.path("object").asText(),
        json.path("message").asText(),
        json.path("request").asText(),
        json.path("outcome").asText().equals("committed"),
        Json.listOf(json.path("entries"), Change::of),
        json);
  }
}
