package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** One of the four ways in which a call can fail. A send that throws none of them is saved. */
public abstract sealed class HopwireException extends Exception implements Outcome
    permits Refused, Rejected, Aborted, Unknown {
  private static final long serialVersionUID = 1;

  private final String code;
  private final String key;
  private final String problem;

  HopwireException(Failure failure, String key) {
    super(failure.message() + " (" + failure.code() + ")");
    this.code = failure.code();
    this.key = key;
    this.problem = failure.problem().toString();
  }

  /** A stable name for the cause, such as {@code insufficient_funds} or {@code overloaded}. */
  public String code() {
    return code;
  }

  /** The idempotency key, if the call was about a send. */
  public Optional<String> key() {
    return Optional.ofNullable(key);
  }

  /** The node's whole answer, with such members as {@code limit}. It is empty if none answered. */
  public JsonNode problem() {
    return Json.decode(problem);
  }
}
