package hopwire.client;

/**
 * How many requests that were told {@code overloaded} may be sent again.
 *
 * <p>Pauses alone do not bound the load, so resends are paid for out of what succeeds. After a
 * burst they also pay for each other, until they begin to queue or any request is refused again.
 */
final class ResendBudget {
  private static final double SAVED_MAX = 100;
  private static final double PER_SUCCESS = 0.1;
  private static final double PER_SECOND = 10;
  private static final double PER_QUICK_RESEND = 2;
  private static final double PER_QUEUED_RESEND = 0.5;

  /** A resend that takes this much longer than the quickest has queued. */
  private static final long QUEUEING_MS = 400;

  private double saved = SAVED_MAX;
  private long countedAt = Loop.now();
  private long refusedAt = Loop.NEVER;
  private double widening;
  private long quickestMs = Long.MAX_VALUE;

  /** For each request that the cluster had room for. */
  void earn() {
    saved += PER_SUCCESS;
  }

  /** For each resend that the cluster had room for. */
  void widen(long resentAt) {
    if (resentAt < refusedAt) {
      return;
    }
    long tookMs = Loop.now() - resentAt;
    quickestMs = Math.min(quickestMs, tookMs);
    boolean hasQueued = tookMs > quickestMs + Math.max(QUEUEING_MS, quickestMs);
    widening += hasQueued ? PER_QUEUED_RESEND : PER_QUICK_RESEND;
  }

  void noteRefusal() {
    refusedAt = Loop.now();
    widening = 0;
    quickestMs = Long.MAX_VALUE;
  }

  /** Returns whether there was a resend to spend. */
  boolean spend() {
    if (widening >= 1) {
      widening -= 1;
      return true;
    }
    long now = Loop.now();
    saved = Math.min(saved + (now - countedAt) / 1000.0 * PER_SECOND, SAVED_MAX);
    countedAt = now;
    if (saved < 1) {
      return false;
    }
    saved -= 1;
    return true;
  }
}
