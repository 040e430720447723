package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;

/** Which of a cluster's nodes a client knows, and which of them gets the next request. */
final class Nodes {
  /** Round trips that differ by less than this are equal, so noise does not reorder a region. */
  private static final long NEAR_MS = 5;

  private static final long DISCOVER_EVERY_MS = 5_000;

  /** Each costs connections, and a cluster may have a thousand. */
  private static final int NODES_PER_REGION = 3;

  private final Link link;
  private final List<Node> given;
  private final String seed = UUID.randomUUID().toString();

  /** Those in use, and those that are no longer listed but still have requests open. */
  private final Map<String, Node> known = new HashMap<>();

  /** Those that it has discovered, and then the rest of those that it was given. */
  private List<Node> inUse;

  /** Null until the cluster's list shows whether this client talks to its nodes directly. */
  private Boolean follows;

  private long discoverAt;

  Nodes(Link link, List<String> urls, Boolean follows) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("give the URL of at least one node");
    }
    this.link = link;
    this.follows = follows;
    this.inUse = this.given = urls.stream().map(this::givenNode).distinct().toList();
    // A short-lived client would gain nothing from connections to further nodes.
    this.discoverAt = Loop.now() + (follows == null ? DISCOVER_EVERY_MS : 0);
  }

  /**
   * The first near node in good standing, or else the one that failed longest ago. A node that has
   * stepped aside passes on the requests that it does not want to the next.
   */
  Node best() {
    List<Node> fit = least(least(inUse, node -> node.isDown ? 1 : 0, 0), Node::standingFailure, 0);
    for (List<Node> left = new ArrayList<>(fit); !left.isEmpty(); ) {
      Node nearest = least(left, node -> node.roundTripMs, NEAR_MS).get(0);
      if (nearest.wantsAnother()) {
        return nearest;
      }
      left.remove(nearest);
    }
    return least(fit, node -> -node.share(), 0).get(0);
  }

  void tick() {
    known.values().removeIf(node -> node.isIdle() && !inUse.contains(node));
    known.values().forEach(node -> node.tick(inUse.size() > 1));
    if (!Boolean.FALSE.equals(follows) && Loop.now() >= discoverAt) {
      discoverAt = Loop.now() + DISCOVER_EVERY_MS;
      best().gatherer.board(Request.read(new Route("nodes"), null, "nodes"), 0, null, this::follow);
    }
  }

  void close() {
    known.values().forEach(node -> node.hangUp(Failure.CLOSED));
  }

  private void follow(Reply reply) {
    // If the list cannot be had, the nodes that it has will do until the next time.
    if (reply.failure() != null) {
      return;
    }
    List<Listed> listed = Json.listOf(reply.body().get("nodes"), Listed::of);
    if (follows == null) {
      // If the cluster lists none of the client's URLs, they are a proxy's or a tunnel's.
      follows =
          given.stream().anyMatch(node -> listed.stream().anyMatch(it -> node.url.equals(it.url)));
    }
    if (!follows) {
      return;
    }
    // Behind a proxy that ends TLS, the token must not start to travel in the clear.
    String scheme = given.get(0).url.substring(0, given.get(0).url.indexOf('/'));
    Map<String, Integer> taken = new HashMap<>();
    Set<Node> chosen = new LinkedHashSet<>();
    for (Listed node : listed.stream().sorted(Comparator.comparing(this::rank)).toList()) {
      boolean isUsable = node.url != null && node.url.startsWith(scheme) && !node.isLeaving;
      if (isUsable && taken.merge(node.region, 1, Integer::sum) <= NODES_PER_REGION) {
        chosen.add(nodeAt(node.url));
      }
    }
    chosen.addAll(given);
    inUse = List.copyOf(chosen);
  }

  /** Each client has an order of its own, so clients spread evenly and a new node moves few. */
  private UUID rank(Listed node) {
    return UUID.nameUUIDFromBytes((seed + node.url).getBytes(StandardCharsets.UTF_8));
  }

  private Node givenNode(String url) {
    String origin = Node.origin(url);
    if (origin == null) {
      throw new IllegalArgumentException(
          "\"" + url + "\" is not a node's URL: write it as https://HOST:PORT");
    }
    return nodeAt(origin);
  }

  private Node nodeAt(String origin) {
    return known.computeIfAbsent(origin, url -> new Node(link, url));
  }

  /** Those within {@code margin} of the lowest score, in their order. There is always one. */
  private static List<Node> least(List<Node> nodes, ToLongFunction<Node> score, long margin) {
    long[] scores = new long[nodes.size()];
    long lowest = Long.MAX_VALUE;
    for (int place = 0; place < scores.length; place++) {
      scores[place] = score.applyAsLong(nodes.get(place));
      lowest = Math.min(lowest, scores[place]);
    }
    List<Node> found = new ArrayList<>();
    for (int place = 0; place < scores.length; place++) {
      if (scores[place] <= lowest + margin) {
        found.add(nodes.get(place));
      }
    }
    return found;
  }

  private record Listed(String url, String region, boolean isLeaving) {
    static Listed of(JsonNode node) {
      String url = Node.origin(node.path("url").asText());
      return new Listed(url, node.path("region").asText(), node.path("leaving").asBoolean());
    }
  }
}
