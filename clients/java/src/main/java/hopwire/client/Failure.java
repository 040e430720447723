package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;

/** Why one try did not succeed. Only the failure that ends a call becomes an exception. */
record Failure(Kind kind, String code, String message, JsonNode problem) {
  enum Kind {
    REFUSED,
    REJECTED,
    ABORTED,
    UNKNOWN
  }

  static final Failure CLOSED = of(Kind.ABORTED, "closed", "this client has been closed");

  static Failure of(Kind kind, String code, String message) {
    return new Failure(kind, code, message, Json.empty());
  }

  static Failure noAnswer(String message) {
    return of(Kind.UNKNOWN, "no_answer", message);
  }

  /** Only a node's own word proves that nothing was applied. A proxy's 503 does not. */
  static Failure toldBy(JsonNode problem, int status) {
    if (!problem.path("outcome").isTextual() || !problem.path("code").isTextual()) {
      return noAnswer("HTTP " + status + ", and not from a Hopwire node");
    }
    Kind kind =
        switch (problem.get("outcome").textValue()) {
          case "refused" -> Kind.REFUSED;
          case "rejected" -> Kind.REJECTED;
          case "aborted" -> Kind.ABORTED;
          default -> Kind.UNKNOWN;
        };
    return new Failure(
        kind, problem.get("code").textValue(), problem.path("message").asText(), problem);
  }

  /** A program may refuse with any code, so the code alone says nothing. */
  boolean isAborted(String wanted) {
    return kind == Kind.ABORTED && code.equals(wanted);
  }

  boolean mayPass() {
    return kind == Kind.UNKNOWN || (kind == Kind.ABORTED && !code.equals("index_too_large"));
  }

  HopwireException toException(String key) {
    return switch (kind) {
      case REFUSED -> new Refused(this, key);
      case REJECTED -> new Rejected(this, key);
      case ABORTED -> new Aborted(this, key);
      case UNKNOWN -> new Unknown(this, key);
    };
  }
}
