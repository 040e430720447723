package hopwire.client;

import java.util.Objects;

/**
 * One message to one object, which is one transaction.
 *
 * @param arguments a map, a record or anything else that Jackson writes as a JSON object
 * @param key the idempotency key, which is new for each transaction and the same for every resend
 */
public record Send(String object, String message, Object arguments, String key) {
  /** Throws {@code IllegalArgumentException} for a key that HTTP could not carry unchanged. */
  public Send {
    Objects.requireNonNull(object, "object");
    Objects.requireNonNull(message, "message");
    Objects.requireNonNull(arguments, "arguments; give Map.of() for none");
    Route.headerText("key", key);
  }
}
