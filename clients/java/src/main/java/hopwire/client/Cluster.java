package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** What the calls of one client share. */
final class Cluster {
  final Link link;
  final Nodes nodes;

  /** A node pays even for a read that it refuses, so after one, new reads of receipts wait. */
  long receiptsHeldUntil = Loop.NEVER;

  private final ResendBudget budget = new ResendBudget();

  /** Apart from the sends' budget, which many waiting reads would otherwise use up. */
  private final ResendBudget budgetOfReceipts = new ResendBudget();

  private final Future<?> ticks;
  private volatile boolean isClosed;

  Cluster(Options options) {
    link = new Link(options);
    nodes = new Nodes(link, options.urls(), options.followNodes);
    ticks = link.loop.onEveryTick(nodes::tick);
  }

  CompletableFuture<JsonNode> ask(Request request) {
    return new Call(this, request).start();
  }

  /** Asks, and blocks the caller. An interruption does not call a send back, so it is unknown. */
  JsonNode await(Request request) throws HopwireException {
    try {
      return ask(request).get();
    } catch (ExecutionException failed) {
      throw (HopwireException) failed.getCause().fillInStackTrace();
    } catch (InterruptedException interrupted) {
      Failure.Kind kind = request.isSend() ? Failure.Kind.UNKNOWN : Failure.Kind.ABORTED;
      throw interruption(kind).toException(request.key());
    }
  }

  /** Keeps the thread's flag set, since no {@code InterruptedException} reaches the caller. */
  static Failure interruption(Failure.Kind kind) {
    Thread.currentThread().interrupt();
    return Failure.of(kind, "interrupted", "the thread was interrupted while it waited");
  }

  ResendBudget budgetOf(Request request) {
    return request.isReceipt() ? budgetOfReceipts : budget;
  }

  boolean isClosed() {
    return isClosed;
  }

  synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      ticks.cancel(false);
      link.loop.execute(nodes::close);
      link.loop.execute(link::close);
    }
  }
}
