package hopwire.client;

import java.util.Map;

/**
 * The cluster times that date a send, so that a node can tell a late request from a new one.
 *
 * <p>Nothing is ever added to a time that was told, since cluster time may have stood still.
 */
final class Dates {
  /** A doubt is good for the retention from its date, so an old date would leave it little. */
  private static final long FRESH_FOR_MS = 30_000;

  private final boolean isDating;
  private long told;
  private long toldAt = Loop.NEVER;

  Dates(boolean isDating) {
    this.isDating = isDating;
  }

  /** A node that has just started tells 0. */
  void hear(long time) {
    if (time > 0) {
      told = time;
      toldAt = Loop.now();
    }
  }

  /**
   * Dates a try, and returns its date. One with the date 0 only asks for the time, and never runs.
   *
   * @param doubt the date of the first try that may have been applied, or 0
   */
  long stamp(Map<String, String> headers, long doubt) {
    if (!isDating) {
      return 0;
    }
    long date = doubt > 0 || Loop.now() - toldAt < FRESH_FOR_MS ? told : 0;
    headers.put("Hopwire-Sent-After", Long.toString(date));
    if (doubt > 0) {
      headers.put("Hopwire-Doubt-After", Long.toString(doubt));
    }
    return date;
  }
}
