package hopwire.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** One node, and what a client believes about it. A wrong belief costs time and no more. */
final class Node {
  /** Other nodes are preferred for this long after one has failed, or has come back. */
  private static final long AVOIDED_MS = 2_000;

  private static final long PROBE_DOWN_MS = 500;
  private static final long PROBE_UP_MS = 30_000;

  /** The first pays for the connection, and any may meet a busy moment, so the quickest counts. */
  private static final int ROUND_TRIPS_PER_PROBE = 3;

  /**
   * The percentage of its requests that a node gets whatever it asks, so its answers stay fresh.
   */
  private static final long SHARE_MIN = 2;

  private static final long SHARE_BELIEVED_MS = 5_000;
  private static final long UNMEASURED = Integer.MAX_VALUE;

  final String url;
  final Gatherer gatherer;
  long roundTripMs = UNMEASURED;

  /** Time alone does not clear this. A probe finds out, so that no request pays for it. */
  boolean isDown;

  private final Link link;
  private final Set<Exchange> open = new HashSet<>();
  private long failedAt = Loop.NEVER;
  private long probeAt = Loop.NEVER;
  private boolean isProbing;
  private long quietTicks;
  private long share = 100;
  private long shareToldAt = Loop.NEVER;

  Node(Link link, String url) {
    this.link = link;
    this.url = url;
    this.gatherer = new Gatherer(link, this);
  }

  /** Spells each node's URL in one way, and returns null for what is no node's URL. */
  static String origin(String url) {
    try {
      URI uri = new URI(url.toLowerCase(Locale.ROOT));
      boolean isSecure = "https".equals(uri.getScheme());
      boolean isPlain =
          uri.getHost() != null && uri.getRawUserInfo() == null && uri.getPort() < 65536;
      if (!isPlain || !(isSecure || "http".equals(uri.getScheme()))) {
        return null;
      }
      boolean isBare = uri.getRawPath().length() <= 1 && uri.getRawQuery() == null;
      int port = uri.getPort() >= 0 ? uri.getPort() : isSecure ? 443 : 80;
      return isBare ? uri.getScheme() + "://" + uri.getHost() + ":" + port : null;
    } catch (URISyntaxException notAUrl) {
      return null;
    }
  }

  boolean isInGoodStanding() {
    return standingFailure() == Loop.NEVER;
  }

  /** When it failed, if another node is to be preferred. */
  long standingFailure() {
    return isDown || Loop.now() - failedAt < AVOIDED_MS ? failedAt : Loop.NEVER;
  }

  /** The percentage of its usual requests that it wants. Under 100, it has stepped aside. */
  long share() {
    return Loop.now() - shareToldAt < SHARE_BELIEVED_MS ? share : 100;
  }

  /** True at random, as often as it has asked. */
  boolean wantsAnother() {
    return ThreadLocalRandom.current().nextInt(100) < Math.max(share(), SHARE_MIN);
  }

  boolean isIdle() {
    return open.isEmpty() && gatherer.isIdle();
  }

  void noteFailure() {
    failedAt = Loop.now();
  }

  Exchange exchange(
      String path,
      Map<String, String> headers,
      String body,
      long waitMs,
      Exchange.Lines lines,
      Consumer<Exchange.Response> onEnd) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
    headers.forEach(request::header);
    Exchange exchange = new Exchange(link, url, lines, this::hearHead);
    open.add(exchange);
    exchange.start(
        request,
        body,
        waitMs,
        response -> {
          open.remove(exchange);
          onEnd.accept(response);
        });
    return exchange;
  }

  /** With no other node to turn to, probing this one or hanging up on it gains nothing. */
  void tick(boolean hasRivals) {
    boolean hasHeard = open.isEmpty();
    for (Exchange exchange : List.copyOf(open)) {
      hasHeard |= exchange.tick();
    }
    quietTicks = hasHeard ? 0 : quietTicks + 1;
    gatherer.tick();
    // A paused process closes nothing, and a slow transaction looks the same. A probe tells.
    boolean isSuspect = gatherer.isCarrying() && quietTicks * Loop.TICK_MS >= link.silenceMs / 2;
    if (hasRivals && !isProbing && (isSuspect || Loop.now() >= probeAt)) {
      isProbing = true;
      probe(ROUND_TRIPS_PER_PROBE, UNMEASURED);
    }
  }

  void markDown() {
    isDown = true;
    failedAt = Loop.now();
    probeAt = failedAt + PROBE_DOWN_MS;
  }

  void hangUp(Failure forTheUnsent) {
    gatherer.turnAway(forTheUnsent);
    List.copyOf(open).forEach(exchange -> exchange.abandon(forTheUnsent.message()));
  }

  private void hearHead(Exchange.Response head) {
    quietTicks = 0;
    share = head.number("Hopwire-Share", 100);
    shareToldAt = Loop.now();
    link.dates.hear(head.number("Hopwire-Time", 0));
  }

  private void probe(int tripsLeft, long quickestMs) {
    long began = Loop.now();
    exchange(
        "/readyz",
        Map.of(),
        null,
        link.silenceMs,
        null,
        response -> {
          long bestMs = Math.min(quickestMs, Loop.now() - began);
          if (response.status() == 200 && tripsLeft > 1) {
            probe(tripsLeft - 1, bestMs);
            return;
          }
          isProbing = false;
          if (response.status() == 200) {
            markUp(bestMs);
            return;
          }
          markDown();
          if (gatherer.isCarrying() && quietTicks * Loop.TICK_MS >= link.silenceMs) {
            hangUp(Failure.of(Failure.Kind.ABORTED, "unreachable", url + " has fallen silent"));
          }
        });
  }

  private void markUp(long measuredMs) {
    if (isDown) {
      noteFailure();
    }
    isDown = false;
    roundTripMs = measuredMs;
    probeAt = Loop.now() + PROBE_UP_MS;
  }
}
