package hopwire.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * The tries that wait to go to one node. Sends that wait together leave in one request.
 *
 * <p>A send gets the reply that it would have had alone, so the rules for trying again know nothing
 * of this.
 */
final class Gatherer {
  /** Each takes a connection. While all are taken, the sends that wait make larger requests. */
  private static final int REQUESTS_MAX = 64;

  /** A node holds a read of a lost controller for seconds, and reads cannot share a request. */
  private static final int LONE_REQUESTS_MAX = 256;

  private static final long LINGER_MAX_MS = 8;
  private static final int OPEN_TRIES_MAX = 16_000;
  private static final int SENDS_PER_REQUEST_MAX = 1_000;

  /** A character is up to three bytes, so with one more send a body is under a node's 512 KiB. */
  private static final int BODY_CHARACTERS = 144 << 10;

  /** A larger send gains nothing from company. */
  private static final int SEND_CHARACTERS_MAX = 16 << 10;

  /** In place of a doubt's date, this names the line of the tries that go alone. */
  private static final long ALONE = -1;

  /** The line of those that a lost controller has failed, which would else take every place. */
  private static final long STUCK = -2;

  /**
   * One try.
   *
   * @param doubt the date of its call's first try that may have been applied, or 0
   * @param stuck the failure of its last try, if that named a lost controller, or else null
   */
  record Try(Request request, long doubt, Failure stuck, long boardedAt, Consumer<Reply> onReply) {}

  private final Link link;
  private final Node node;

  /** A request's dates hold for all that is in it, so each doubt has a line. Lines take turns. */
  private final Map<Long, Deque<Try>> lines = new LinkedHashMap<>();

  private final Semaphore sharedPlaces = new Semaphore(REQUESTS_MAX);
  private final Semaphore lonePlaces = new Semaphore(LONE_REQUESTS_MAX);
  private final Semaphore placesOfTheStuck = new Semaphore(REQUESTS_MAX);
  private int openRequests;
  private int openTries;
  private boolean isDepartureDue;

  Gatherer(Link link, Node node) {
    this.link = link;
    this.node = node;
  }

  void board(Request request, long doubt, Failure stuck, Consumer<Reply> onReply) {
    Try boarding = new Try(request, doubt, stuck, Loop.now(), onReply);
    if (request.stream() != null) {
      // It has no end, so it takes none of the places.
      new Trip(link, node, List.of(boarding)).depart(() -> {});
      return;
    }
    boolean mayShare = request.isSend() && request.body().length() <= SEND_CHARACTERS_MAX;
    enqueue(mayShare ? doubt : stuck != null ? STUCK : ALONE, boarding);
  }

  /** For a try that has not run, because a node rejected the whole request that it was in. */
  void boardAlone(Try again) {
    enqueue(ALONE, new Try(again.request(), again.doubt(), null, Loop.now(), again.onReply()));
  }

  boolean isCarrying() {
    return openRequests > 0;
  }

  boolean isIdle() {
    return lines.isEmpty() && !isCarrying();
  }

  void tick() {
    String why = "this client has too many requests open";
    turnAway(Loop.now() - link.waitMs(), Failure.of(Failure.Kind.ABORTED, "overloaded", why));
  }

  void turnAway(Failure failure) {
    turnAway(Long.MAX_VALUE, failure);
  }

  private void turnAway(long boardedBefore, Failure failure) {
    List<Try> leaving = new ArrayList<>();
    for (Deque<Try> line : lines.values()) {
      while (!line.isEmpty() && line.peek().boardedAt() < boardedBefore) {
        leaving.add(line.poll());
      }
    }
    lines.values().removeIf(Deque::isEmpty);
    for (Try each : leaving) {
      boolean isStillStuck = each.stuck() != null && failure.isAborted("overloaded");
      each.onReply().accept(Reply.unsent(isStillStuck ? each.stuck() : failure));
    }
  }

  private void enqueue(long line, Try boarding) {
    lines.computeIfAbsent(line, unused -> new ArrayDeque<>()).add(boarding);
    scheduleDeparture();
  }

  /**
   * A departure comes after all that the loop has to do now, which may bring more sends. The more
   * requests are open the longer it waits, or else small ones would soon take every place.
   */
  private void scheduleDeparture() {
    if (!isDepartureDue) {
      isDepartureDue = true;
      int taken = REQUESTS_MAX - sharedPlaces.availablePermits();
      link.loop.after(LINGER_MAX_MS * taken / REQUESTS_MAX, this::depart);
    }
  }

  private void depart() {
    isDepartureDue = false;
    for (Long line = nextLine(); line != null && openTries < OPEN_TRIES_MAX; line = nextLine()) {
      Semaphore places = placesOf(line);
      List<Try> tries = takeFrom(line);
      places.acquireUninterruptibly();
      openRequests += 1;
      openTries += tries.size();
      new Trip(link, node, tries).depart(() -> free(places, tries.size()));
    }
  }

  /** The first that has a place, or null. */
  private Long nextLine() {
    return lines.keySet().stream()
        .filter(line -> placesOf(line).availablePermits() > 0)
        .findFirst()
        .orElse(null);
  }

  private Semaphore placesOf(long line) {
    return line == ALONE ? lonePlaces : line == STUCK ? placesOfTheStuck : sharedPlaces;
  }

  private void free(Semaphore places, int tries) {
    places.release();
    openRequests -= 1;
    openTries -= tries;
    scheduleDeparture();
  }

  private List<Try> takeFrom(long name) {
    Deque<Try> line = lines.remove(name);
    boolean isAlone = name == ALONE || name == STUCK;
    int most = isAlone ? 1 : SENDS_PER_REQUEST_MAX;
    List<Try> tries = new ArrayList<>();
    for (int size = 0; !line.isEmpty() && tries.size() < most && size < BODY_CHARACTERS; ) {
      size += isAlone ? 0 : Trip.sizeOf(line.peek().request());
      tries.add(line.poll());
    }
    if (!line.isEmpty()) {
      lines.put(name, line);
    }
    return tries;
  }
}
