package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * The end of one try.
 *
 * @param failure null if it succeeded
 * @param status 0 if nothing answered
 * @param date the date that the try bore, or 0
 */
record Reply(JsonNode body, Failure failure, int status, long retryAfterMs, long date) {
  static Reply unsent(Failure failure) {
    return new Reply(null, failure, 0, 0, 0);
  }

  /** Whether the cluster had room for it. */
  boolean wasAdmitted() {
    return status > 0 && status < 500 && status != 429;
  }
}
