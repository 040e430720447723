package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Repeats one request until it has a lasting answer, or patience runs out. */
final class Call {
  private static final long PAUSE_FIRST_MS = 10;
  private static final long PAUSE_MAX_MS = 500;
  private static final long OVERLOAD_PAUSE_MIN_MS = 1_000;

  private final Cluster cluster;
  private final Request request;
  private final ResendBudget budget;
  private final CompletableFuture<JsonNode> answer = new CompletableFuture<>();
  private final long deadline;
  private long longestPauseMs = PAUSE_FIRST_MS;

  /** Set once a try may have been applied. A later abort or rejection says nothing of that try. */
  private Failure doubt;

  /** The date of the first dated try that may have been applied, or 0. */
  private long doubtDate;

  /** The last failure, if it named a controller that cannot be reached. */
  private Failure stuck;

  private boolean hasJustLearnedTheTime;
  private long resentAt = Loop.NEVER;

  Call(Cluster cluster, Request request) {
    this.cluster = cluster;
    this.request = request;
    this.budget = cluster.budgetOf(request);
    this.deadline = Loop.now() + cluster.link.patienceMs;
  }

  /** It completes on the client's loop, which nothing may block. */
  CompletableFuture<JsonNode> start() {
    cluster.link.loop.execute(this::begin);
    return answer;
  }

  private void begin() {
    long heldMs = request.isReceipt() ? cluster.receiptsHeldUntil - Loop.now() : 0;
    if (heldMs > 0) {
      String why = "a node has just refused such a read; ask again later";
      budget.noteRefusal();
      awaitTurn(heldMs, Failure.of(Failure.Kind.ABORTED, "overloaded", why));
    } else {
      tryOnce();
    }
  }

  private void tryOnce() {
    if (isCalledOff()) {
      giveUp(Failure.CLOSED);
    } else {
      cluster.nodes.best().gatherer.board(request, doubtDate, stuck, this::hear);
    }
  }

  private void hear(Reply reply) {
    Failure failure = reply.failure();
    if (reply.wasAdmitted()) {
      budget.earn();
      if (resentAt != Loop.NEVER) {
        budget.widen(resentAt);
      }
    }
    if (failure == null || (request.stream() != null && request.stream().hasAdvanced())) {
      answer.complete(reply.body());
      return;
    }
    if (failure.kind() == Failure.Kind.REFUSED) {
      answer.completeExceptionally(failure.toException(request.key()));
      return;
    }
    if (failure.kind() == Failure.Kind.UNKNOWN && request.isSend()) {
      doubt = failure;
      doubtDate = doubtDate > 0 ? doubtDate : reply.date();
    }
    boolean isStuck =
        failure.isAborted("unreachable") && failure.problem().hasNonNull("controller");
    stuck = isStuck ? failure : null;
    // A client that is new or was idle is told the time this way, which costs it no patience.
    hasJustLearnedTheTime = failure.isAborted("too_old") && doubt == null && !hasJustLearnedTheTime;
    if (hasJustLearnedTheTime) {
      tryOnce();
    } else {
      pauseAndResend(reply);
    }
  }

  private void pauseAndResend(Reply reply) {
    Failure failure = reply.failure();
    // A node in trouble speaks only for itself. Overload and contention are everywhere.
    boolean hasAlternative = reply.status() >= 500 && cluster.nodes.best().isInGoodStanding();
    long waitMs = hasAlternative ? 0 : reply.retryAfterMs();
    if (failure.isAborted("overloaded")) {
      if (request.isReceipt() && !failure.problem().has("limit")) {
        cluster.receiptsHeldUntil = Loop.now() + Math.max(waitMs, OVERLOAD_PAUSE_MIN_MS);
      }
      budget.noteRefusal();
      awaitTurn(waitMs, failure);
    } else if (!failure.mayPass() || isCalledOff() || Loop.now() + waitMs >= deadline) {
      giveUp(failure);
    } else {
      cluster.link.loop.after(waitMs + upTo(Math.max(longestPauseMs, waitMs / 2)), this::tryOnce);
      longestPauseMs = Math.min(2 * longestPauseMs, PAUSE_MAX_MS);
    }
  }

  /** Waits as long as the node asked, and again until the budget pays for a resend. */
  private void awaitTurn(long askedMs, Failure failure) {
    long pauseMs = Math.max(askedMs, OVERLOAD_PAUSE_MIN_MS);
    if (isCalledOff() || Loop.now() + pauseMs >= deadline) {
      giveUp(failure);
      return;
    }
    cluster.link.loop.after(
        pauseMs + upTo(pauseMs / 2),
        () -> {
          if (budget.spend()) {
            resentAt = Loop.now();
            tryOnce();
          } else {
            awaitTurn(askedMs, failure);
          }
        });
  }

  private boolean isCalledOff() {
    return cluster.isClosed() || (request.stream() != null && request.stream().isClosed());
  }

  private void giveUp(Failure last) {
    answer.completeExceptionally((doubt != null ? doubt : last).toException(request.key()));
  }

  /** Pauses are random, so that clients that failed together do not return together. */
  private static long upTo(long ms) {
    return ThreadLocalRandom.current().nextLong(ms + 1);
  }
}
