package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** The server-sent events of one call, which ends when a stream that has advanced breaks. */
final class EventStream implements Exchange.Lines {
  private static final String DATA = "data:";

  /** An event, or else the call's end, which has a failure if the call gave up. */
  record Item(JsonNode event, Runnable readOn, HopwireException failure) {}

  /** The exchange reads only so far ahead of {@code readOn}, which bounds this. */
  final BlockingQueue<Item> items = new LinkedBlockingQueue<>();

  private final Loop loop;
  private String place;
  private Exchange exchange;
  private boolean hasAdvanced;
  private boolean isError;
  private Failure toldFailure;
  private volatile boolean isClosed;

  EventStream(Cluster cluster, Route route, String after) {
    this.loop = cluster.link.loop;
    this.place = after;
    cluster
        .ask(Request.stream(route, this))
        .whenComplete((body, error) -> items.add(new Item(null, null, (HopwireException) error)));
  }

  void comesBy(Exchange exchange) {
    this.exchange = exchange;
    isError = false;
    toldFailure = null;
  }

  @Override
  public void take(String line, Runnable readOn) {
    if (!line.startsWith(DATA)) {
      isError = line.strip().equals("event: error");
      readOn.run();
      return;
    }
    JsonNode data = Json.decode(line.substring(DATA.length()));
    String next = data.path("history_id").textValue();
    if (isError) {
      toldFailure = Failure.toldBy(data, 200);
    } else if (next == null || !data.has("entries")) {
      // To read on would leave a gap.
      exchange.abandon("its events are not a Hopwire node's");
    } else if (!next.equals(place)) {
      place = next;
      hasAdvanced = true;
      items.add(new Item(data, readOn, null));
      return;
    }
    readOn.run();
  }

  /** If so, it must not be asked for again from the same place. */
  boolean hasAdvanced() {
    return hasAdvanced;
  }

  Failure whyItEnded() {
    return toldFailure != null ? toldFailure : Failure.noAnswer("the stream has ended");
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    loop.execute(
        () -> {
          if (exchange != null) {
            exchange.abandon("the watch was closed");
          }
        });
  }
}
