package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** What each transaction changes of a member's objects, once and in order, from any node. */
public final class Watch implements AutoCloseable {
  private final Cluster cluster;
  private final String kinds;
  private final String member;
  private String place;
  private volatile EventStream stream;
  private volatile boolean isClosed;

  Watch(Cluster cluster, List<String> kinds, String after, String member) {
    this.cluster = cluster;
    this.kinds = String.join(",", kinds);
    this.member = member;
    this.place = after;
  }

  /**
   * Waits for the next event. In a quiet spell one with no entries comes every 5 s.
   *
   * <p>It throws if no node has made progress when patience runs out. Call it again to go on from
   * the same place. Only one thread may call it at a time.
   */
  public Event next() throws HopwireException {
    while (true) {
      if (stream == null && !isClosed) {
        Route route = new Route("watch").with("kinds", kinds).with("after", place);
        stream = new EventStream(cluster, route.with("member", member), place);
      }
      if (isClosed) {
        // Another thread may have closed this before it saw the new stream.
        close();
        throw Failure.of(Failure.Kind.ABORTED, "closed", "the watch is closed").toException(null);
      }
      EventStream.Item item = take();
      if (item.event() != null) {
        item.readOn().run();
        return advanceTo(item.event());
      }
      stream = null;
      if (item.failure() != null) {
        throw item.failure();
      }
    }
  }

  /** Hangs up. Any thread may call it, and a call of {@link #next} that is waiting then throws. */
  @Override
  public void close() {
    isClosed = true;
    EventStream open = stream;
    if (open != null) {
      open.close();
    }
  }

  private Event advanceTo(JsonNode data) throws HopwireException {
    try {
      Event event = Event.of(data);
      place = event.historyId();
      return event;
    } catch (RuntimeException unreadable) {
      // The stream has gone past it, so the next call must begin another.
      stream.close();
      stream = null;
      throw Failure.noAnswer("an event cannot be read: " + unreadable).toException(null);
    }
  }

  private EventStream.Item take() throws HopwireException {
    try {
      return stream.items.take();
    } catch (InterruptedException interrupted) {
      throw Cluster.interruption(Failure.Kind.ABORTED).toException(null);
    }
  }
}
