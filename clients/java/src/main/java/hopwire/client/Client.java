package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;

/**
 * A handle on a cluster. Make one, share it among threads, and close it at the end.
 *
 * <p>A cut is a history identifier, or a time such as {@code 2027-01-08T17:00:00Z}.
 */
public final class Client implements AutoCloseable {
  private static final int PAGE = 1_000;

  /** Enough to keep a cluster in three regions busy, and few enough not to wait in its queues. */
  private static final int OPEN_OF_MANY_MAX = 8_192;

  private final Cluster cluster;

  /** Uses {@code HOPWIRE_URL}, {@code HOPWIRE_TOKEN} and {@code HOPWIRE_CA}. */
  public Client() {
    this(new Options());
  }

  /** Throws {@code IllegalArgumentException} for options that cannot work. */
  public Client(Options options) {
    cluster = new Cluster(options);
  }

  /**
   * Runs a transaction at most once, resending it as needed. If this returns, it is saved.
   *
   * <p>The cluster forgets a key after its retention, 24 hours by default, unless the client has
   * {@link Options#keepKeys}. A send with a forgotten key runs as a new one.
   */
  public Committed send(String object, String message, Object arguments, String key)
      throws HopwireException {
    return Committed.of(cluster.await(Request.send(new Send(object, message, arguments, key))));
  }

  /**
   * Like {@link #send}, without waiting. The future fails with a {@link HopwireException}, and to
   * cancel it does not call the send back.
   */
  public CompletableFuture<Committed> sendAsync(Send send) {
    // A caller's own code must not run on the client's loop.
    return cluster
        .ask(Request.send(send))
        .handleAsync(Client::outcome, ForkJoinPool.commonPool())
        .thenCompose(
            outcome ->
                outcome instanceof Committed committed
                    ? CompletableFuture.completedFuture(committed)
                    : CompletableFuture.failedFuture((HopwireException) outcome));
  }

  /**
   * Makes any number of sends, each a transaction of its own, and gives their outcomes in the same
   * order. They run in no particular order. An interruption does not end it early.
   */
  public List<Outcome> sendAll(List<Send> sends) {
    // Nothing is sent if any cannot be.
    List<Request> requests = sends.stream().map(Request::send).toList();
    Semaphore places = new Semaphore(OPEN_OF_MANY_MAX);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>(requests.size());
    for (Request request : requests) {
      places.acquireUninterruptibly();
      CompletableFuture<Outcome> outcome = cluster.ask(request).handle(Client::outcome);
      outcome.thenRun(places::release);
      outcomes.add(outcome);
    }
    return outcomes.stream().map(CompletableFuture::join).toList();
  }

  /** Runs one of the program's queries, now. It leaves no record. */
  public JsonNode query(String object, String query, Object arguments) throws HopwireException {
    return query(object, query, arguments, null);
  }

  /** Runs one of the program's queries at a cut. */
  public JsonNode query(String object, String query, Object arguments, String at)
      throws HopwireException {
    Route route = new Route("objects", object, "queries", query).with("at", at);
    return cluster.await(Request.query(route, object, Json.encode(arguments))).get("result");
  }

  /**
   * The stored answer to this caller's send, or nothing if it has not settled so far or its key is
   * forgotten. A refusal is thrown.
   */
  public Optional<Committed> receipt(String object, String key) throws HopwireException {
    return receipt(object, key, null);
  }

  /** The same for a send of a member's, which an operator or auditor must name. */
  public Optional<Committed> receipt(String object, String key, String member)
      throws HopwireException {
    Route route = new Route("objects", object, "requests", Route.headerText("key", key));
    return unlessAbsent(Request.receipt(route.with("caller", member), object, key))
        .map(Committed::of);
  }

  /** An object as it is now, or nothing if it does not exist. */
  public Optional<HopwireObject> get(String object) throws HopwireException {
    return get(object, null);
  }

  /** An object at a cut, or nothing if it does not exist there. */
  public Optional<HopwireObject> get(String object, String at) throws HopwireException {
    Route route = new Route("objects", object).with("at", at);
    return unlessAbsent(Request.read(route, object, "seq", "history_id", "time", "fields", "at"))
        .map(found -> HopwireObject.of(found, found.get("at")));
  }

  /** A history identifier that covers everything acknowledged before the call. */
  public String now() throws HopwireException {
    return askTheTime().get("history_id").asText();
  }

  /**
   * An id that is dated by the cluster's clock, for an object that will be destroyed. It can be
   * created only within an hour. Keep it with the key, since a resend must name the same id.
   */
  public String datedId(String kind, String name) throws HopwireException {
    return kind + ":~" + askTheTime().get("milliseconds").asLong() + "-" + name;
  }

  /** An object's entries beyond the number {@code after}, up to the time of the first page. */
  public Cursor<Entry> history(String object, long after) {
    return new Cursor<>(
        cluster,
        historyPage(object, after, null),
        page -> Json.listOf(page.get("entries"), entry -> Entry.of(object, entry)),
        page -> {
          JsonNode last = page.get("entries").path(page.get("entries").size() - 1);
          long seq = last.path("seq").asLong();
          return last.isMissingNode() ? null : historyPage(object, seq, page.get("at").asText());
        });
  }

  /** The objects that a search of an index finds, all at one cut. */
  public Cursor<HopwireObject> search(Search search) {
    Search own = search.copy();
    return new Cursor<>(
        cluster,
        indexPage(own, null),
        page -> Json.listOf(page.get("objects"), found -> HopwireObject.of(found, page.get("at"))),
        page -> {
          String next = page.get("next").textValue();
          return next == null ? null : indexPage(own.at(page.get("at").asText()), next);
        });
  }

  /**
   * Every transaction beyond the cut {@code after}, once and in order, for auditors and operators.
   *
   * @param after null for the beginning
   * @param at the cut to stop at, such as {@link #now}, or null to wait for news for ever
   */
  public Cursor<Transaction> feed(String after, String at) {
    return new Cursor<>(
        cluster,
        feedPage(after, at),
        page -> Json.listOf(page.get("transactions"), Transaction::of),
        page ->
            at != null && page.get("caught_up").asBoolean()
                ? null
                : feedPage(page.get("next").asText(), at));
  }

  /** The changes to this member's objects of these kinds beyond a cut, such as {@link #now}. */
  public Watch watch(List<String> kinds, String after) {
    return watch(kinds, after, null);
  }

  /** The same for the objects of a member, which an operator or auditor must name. */
  public Watch watch(List<String> kinds, String after, String member) {
    return new Watch(cluster, kinds, Objects.requireNonNull(after, "after"), member);
  }

  /** Ends every call. Sends that have left, and have no answer yet, end as {@link Unknown}. */
  @Override
  public void close() {
    cluster.close();
  }

  private JsonNode askTheTime() throws HopwireException {
    return cluster.await(Request.read(new Route("now"), null, "history_id", "milliseconds"));
  }

  private Optional<JsonNode> unlessAbsent(Request request) throws HopwireException {
    try {
      return Optional.of(cluster.await(request));
    } catch (Rejected rejected) {
      // Any other 404, such as that of an unknown kind, must not pass for absence.
      if (rejected.code().equals("not_found")) {
        return Optional.empty();
      }
      throw rejected;
    }
  }

  static Outcome outcome(JsonNode answer, Throwable failure) {
    return failure == null ? Committed.of(answer) : (HopwireException) failure;
  }

  private static Request historyPage(String object, long after, String at) {
    Route route = new Route("objects", object, "history").with("after", after).with("at", at);
    return Request.read(route.with("limit", PAGE), object, "entries", "at");
  }

  private static Request indexPage(Search search, String after) {
    Route route = search.route().with("after", after).with("limit", PAGE);
    return Request.read(route, null, "objects", "next", "at");
  }

  private static Request feedPage(String after, String at) {
    Route route = new Route("feed").with("after", after).with("at", at);
    route.with("wait", at == null ? true : null);
    return Request.read(route, null, "transactions", "next", "caught_up");
  }
}
