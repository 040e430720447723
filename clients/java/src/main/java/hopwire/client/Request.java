package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;

/**
 * What a call asks, and how to tell a node's answer to it from anything else.
 *
 * @param body null for a GET
 * @param id the object that every answer names, or null
 * @param key the key that every answer names, or null
 * @param message null unless it is a send
 * @param members what a node's success has, since a proxy may answer 200 too
 * @param stream null unless the answer has no end
 */
record Request(
    String path,
    String body,
    String id,
    String key,
    String message,
    List<String> members,
    EventStream stream) {
  private static final List<String> COMMITTED = List.of("outcome", "history_id", "result");

  static Request read(Route route, String id, String... members) {
    return new Request(route.toString(), null, id, null, null, List.of(members), null);
  }

  static Request query(Route route, String id, String body) {
    return new Request(route.toString(), body, id, null, null, List.of("result", "at"), null);
  }

  static Request send(Send send) {
    String path = new Route("objects", send.object(), send.message()).toString();
    String body = Json.encode(send.arguments());
    return new Request(path, body, send.object(), send.key(), send.message(), COMMITTED, null);
  }

  static Request receipt(Route route, String id, String key) {
    return new Request(route.toString(), null, id, key, null, COMMITTED, null);
  }

  static Request stream(Route route, EventStream stream) {
    return new Request(route.toString(), null, null, null, null, List.of(), stream);
  }

  boolean isSend() {
    return message != null;
  }

  boolean isReceipt() {
    return key != null && !isSend();
  }

  /** Returns null if the answer is a node's success with this request. */
  Failure judge(int status, JsonNode answer) {
    if (stream != null && status == 200) {
      return stream.whyItEnded();
    }
    boolean isNamed =
        Objects.equals(answer.path("id").textValue(), id)
            && Objects.equals(answer.path("key").textValue(), key);
    if (!isNamed) {
      return Failure.noAnswer("HTTP " + status + ", and not about this object and key");
    }
    if (status != 200) {
      return Failure.toldBy(answer, status);
    }
    boolean isSuccess =
        members.stream().allMatch(answer::has)
            && answer.path("outcome").asText("committed").equals("committed");
    return isSuccess ? null : Failure.noAnswer("HTTP 200, and not from a Hopwire node");
  }
}
