package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A transaction that is saved. A resend with its key gets the same answer.
 *
 * @param historyId its place in the serial order, in which identifiers compare as strings
 * @param result what the handler returned
 */
public record Committed(String key, String historyId, JsonNode result) implements Outcome {
  static Committed of(JsonNode answer) {
    return new Committed(
        answer.path("key").asText(), answer.path("history_id").asText(), answer.path("result"));
  }
}
