package hopwire.client;

import static hopwire.client.FakeNode.FIRST_TIME;
import static hopwire.client.FakeNode.HANG_UP;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hopwire.client.FakeNode.Answer;
import hopwire.client.FakeNode.Asked;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The rules of docs/writing-a-client.md, against nodes that misbehave on purpose. */
@Timeout(600)
class ResendingTest {
  private static final Duration LONG = Duration.ofSeconds(60);

  private static Options optionsFor(String... urls) {
    return new Options().urls(urls).token("t").timeout(LONG).silence(LONG).patience(LONG);
  }

  private static Committed pay(Client client) throws HopwireException {
    return client.send("account:a", "pay", Map.of(), "k");
  }

  private static List<Send> payments(int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> new Send("account:a", "pay", Map.of(), "k" + number))
        .toList();
  }

  /** The lines that commit the first {@code count} sends of a request, last first. */
  private static Answer commitFirst(int count, Asked asked) {
    StringBuilder lines = new StringBuilder();
    for (int index = count - 1; index >= 0; index--) {
      String key = asked.body().get("sends").get(index).get("key").asText();
      String answer = FakeNode.about("account:a", key, "committed", "");
      lines.append("{\"index\":" + index + ",\"status\":200," + answer.substring(1) + "\n");
    }
    return new Answer(200, lines.toString(), Map.of());
  }

  /** The sends wait while the loop is busy, so that they leave in one request. */
  private static List<Outcome> sendTogether(Options options, List<Send> sends) {
    Cluster cluster = new Cluster(options);
    CompletableFuture<Void> asked = new CompletableFuture<>();
    cluster.link.loop.execute(asked::join);
    List<CompletableFuture<JsonNode>> answers =
        sends.stream().map(send -> cluster.ask(Request.send(send))).toList();
    asked.complete(null);
    List<Outcome> outcomes =
        answers.stream().map(answer -> answer.handle(Client::outcome).join()).toList();
    cluster.close();
    return outcomes;
  }

  @Test
  void aNewClientLearnsTheTimeAndKeepsTheDateOfItsFirstDoubt() throws Exception {
    try (FakeNode node =
            new FakeNode(
                asked ->
                    switch (asked.number()) {
                      case 0 -> asked.answer(503, "aborted", "too_old");
                      case 1, 3 -> asked.answer(504, "unknown", "undecided");
                      case 2 -> asked.answer(503, "aborted", "contended");
                      default -> asked.committed();
                    });
        Client client = new Client(optionsFor(node.url()))) {
      assertEquals("h-k", pay(client).historyId());
      List<String> dates = new ArrayList<>();
      for (Asked each : node.asked) {
        dates.add(each.header("Hopwire-Sent-After") + " " + each.header("Hopwire-Doubt-After"));
      }
      long time = FIRST_TIME;
      List<String> expected =
          List.of(
              "0 null",
              time + " null",
              time + 1 + " " + time,
              time + 2 + " " + time,
              time + 3 + " " + time);
      assertEquals(expected, dates);
    }
  }

  @Test
  void aClientThatKeepsKeysSendsNoDates() throws Exception {
    try (FakeNode node = new FakeNode(asked -> asked.number() == 0 ? HANG_UP : asked.committed());
        Client client = new Client(optionsFor(node.url()).keepKeys(true))) {
      pay(client);
      assertNull(node.asked.get(1).header("Hopwire-Sent-After"));
      assertNull(node.asked.get(1).header("Hopwire-Doubt-After"));
    }
  }

  @Test
  void aLaterRejectionDoesNotEndADoubt() throws Exception {
    try (FakeNode node =
            new FakeNode(
                asked -> asked.number() == 0 ? HANG_UP : asked.answer(401, "rejected", "revoked"));
        Client client = new Client(optionsFor(node.url()))) {
      assertEquals("k", assertThrows(Unknown.class, () -> pay(client)).key().orElseThrow());
      assertThrows(Rejected.class, () -> pay(client));
    }
  }

  @Test
  void onlyANodesWordAboutThisSendIsBelieved() throws Exception {
    List<Answer> strays =
        List.of(
            new Answer(503, "<html>Bad gateway</html>", Map.of()),
            new Answer(200, "{}", Map.of()),
            new Answer(200, "{\"id\":\"account:a\",\"key\":\"k\"}", Map.of()),
            new Answer(200, FakeNode.about("account:a", "other", "committed", ""), Map.of()),
            new Answer(422, FakeNode.about("account:b", "k", "refused", "no"), Map.of()));
    try (FakeNode node = new FakeNode(asked -> strays.get(asked.number()));
        Client client = new Client(optionsFor(node.url()).patience(Duration.ZERO))) {
      strays.forEach(stray -> assertThrows(Unknown.class, () -> pay(client), stray.body()));
    }
  }

  @Test
  void aRefusalIsFinalWhateverItsCode() throws Exception {
    try (FakeNode node = new FakeNode(asked -> asked.answer(422, "refused", "too_old"));
        Client client = new Client(optionsFor(node.url()))) {
      assertEquals("too_old", assertThrows(Refused.class, () -> pay(client)).code());
      assertEquals(1, node.asked.size());
    }
  }

  @Test
  void aSendThatNeverLeftIsAborted() throws Exception {
    // Nothing can listen on port 0.
    try (Client client = new Client(optionsFor("http://127.0.0.1:0").patience(Duration.ZERO))) {
      assertEquals("unreachable", assertThrows(Aborted.class, () -> pay(client)).code());
    }
  }

  @Test
  void everyTryAsksForItsToken() throws Exception {
    try (FakeNode node = new FakeNode(asked -> asked.number() == 0 ? HANG_UP : asked.committed())) {
      Options options = optionsFor(node.url()).token(() -> "t" + node.asked.size());
      try (Client client = new Client(options)) {
        pay(client);
      }
      assertEquals("Bearer t1", node.asked.get(1).header("Authorization"));
    }
  }

  @Test
  void aSupplierThatThrowsAnErrorOnlyAbortsItsTry() throws Exception {
    Options options =
        optionsFor("http://127.0.0.1:0")
            .patience(Duration.ZERO)
            .token(
                () -> {
                  throw new NoClassDefFoundError("vault");
                });
    try (Client client = new Client(options)) {
      assertEquals("no_token", assertThrows(Aborted.class, () -> pay(client)).code());
    }
  }

  @Test
  void endlessPatienceResends() throws Exception {
    for (Duration endless :
        List.of(Duration.ofMillis(Long.MAX_VALUE), Duration.ofSeconds(Long.MAX_VALUE))) {
      try (FakeNode node = new FakeNode(it -> it.number() == 0 ? HANG_UP : it.committed());
          Client client = new Client(optionsFor(node.url()).patience(endless))) {
        assertEquals("h-k", pay(client).historyId());
      }
    }
  }

  @Test
  void textThatNoNodeCouldAnswerForIsRefusedBeforeItIsSent() {
    try (Client client = new Client(optionsFor("http://127.0.0.1:0").patience(Duration.ZERO))) {
      Class<IllegalArgumentException> illegal = IllegalArgumentException.class;
      assertThrows(illegal, () -> client.send("account:\ud800", "pay", Map.of(), "k"));
      assertThrows(illegal, () -> client.get("account:a", "x".repeat(100_000)));
    }
  }

  @Test
  void anOverloadedNodeIsGivenThePauseThatItAsksFor() throws Exception {
    try (FakeNode node =
            new FakeNode(
                asked -> asked.answer(429, "aborted", "overloaded").with("Retry-After", "61"));
        Client client = new Client(optionsFor(node.url()))) {
      assertEquals("overloaded", assertThrows(Aborted.class, () -> pay(client)).code());
      assertEquals(1, node.asked.size());
    }
  }

  @Test
  void aNodeInTroubleIsLeftWithoutWaitingForIt() throws Exception {
    AtomicInteger tries = new AtomicInteger();
    Function<Asked, Answer> failsFirst =
        asked ->
            tries.getAndIncrement() == 0
                ? asked.answer(503, "aborted", "not_ready").with("Retry-After", "61")
                : asked.committed();
    try (FakeNode one = new FakeNode(failsFirst);
        FakeNode other = new FakeNode(failsFirst);
        Client client = new Client(optionsFor(one.url(), other.url()))) {
      assertEquals("h-k", pay(client).historyId());
    }
  }

  @Test
  void sendsWithoutALineAreResentWithTheirDoubt() throws Exception {
    try (FakeNode node =
        new FakeNode(
            asked -> {
              if (asked.onlyAsksTheTime()) {
                return new Answer(503, "{\"outcome\":\"aborted\",\"code\":\"too_old\"}", Map.of());
              }
              int count = asked.body().path("sends").size();
              return count == 0 ? asked.committed() : commitFirst(count / 2, asked);
            })) {
      List<Outcome> outcomes = sendTogether(optionsFor(node.url()), payments(40));
      for (int number = 0; number < 40; number++) {
        assertEquals("h-k" + number, ((Committed) outcomes.get(number)).historyId());
      }
      assertEquals(40, node.asked.get(1).body().get("sends").size());
      assertNull(node.asked.get(1).header("Hopwire-Doubt-After"));
      for (Asked resend : node.asked.subList(2, node.asked.size())) {
        assertEquals(Long.toString(FIRST_TIME), resend.header("Hopwire-Doubt-After"));
      }
    }
  }

  @Test
  void theSendsOfARejectedRequestGoAlone() throws Exception {
    Answer rejection = new Answer(400, "{\"outcome\":\"rejected\",\"code\":\"bad\"}", Map.of());
    try (FakeNode node =
        new FakeNode(
            asked -> {
              if (asked.path().equals("/v1/sends")) {
                return rejection;
              }
              boolean isBad = asked.header("Idempotency-Key").equals("k1");
              return isBad ? asked.answer(400, "rejected", "bad") : asked.committed();
            })) {
      List<Outcome> outcomes = sendTogether(optionsFor(node.url()), payments(2));
      assertInstanceOf(Committed.class, outcomes.get(0));
      assertInstanceOf(Rejected.class, outcomes.get(1));
    }
  }

  @Test
  void aProxysErrorLeavesEverySendOfARequestUnknown() throws Exception {
    try (FakeNode node = new FakeNode(asked -> new Answer(503, "busy", Map.of()))) {
      Options options = optionsFor(node.url()).patience(Duration.ZERO);
      sendTogether(options, payments(2)).forEach(it -> assertInstanceOf(Unknown.class, it));
    }
  }

  @Test
  void closingLeavesAnOpenSendUnknownAndAbortsLaterOnes() throws Exception {
    CompletableFuture<Void> arrived = new CompletableFuture<>();
    CompletableFuture<Answer> release = new CompletableFuture<>();
    try (FakeNode node = new FakeNode(asked -> arrived.complete(null) ? release.join() : HANG_UP)) {
      Client client = new Client(optionsFor(node.url()));
      CompletableFuture<Committed> open = client.sendAsync(payments(1).get(0));
      arrived.join();
      client.close();
      assertInstanceOf(Unknown.class, assertThrows(ExecutionException.class, open::get).getCause());
      assertEquals("closed", assertThrows(Aborted.class, () -> pay(client)).code());
      release.complete(HANG_UP);
    }
  }

  @Test
  void anInterruptedSendIsUnknown() throws Exception {
    try (FakeNode node = new FakeNode(asked -> HANG_UP);
        Client client = new Client(optionsFor(node.url()))) {
      Thread.currentThread().interrupt();
      assertEquals("interrupted", assertThrows(Unknown.class, () -> pay(client)).code());
      assertTrue(Thread.interrupted());
    }
  }

  @Test
  void aWatchResumesAfterItsLastEventAndThrowsWhatANodeTellsIt() throws Exception {
    String event =
        "data: {\"history_id\":\"%s\",\"time\":\"2027-01-08T17:00:00Z\",\"entries\":[]}\n\n";
    String error = "event: error\ndata: {\"outcome\":\"rejected\",\"code\":\"revoked\"}\n\n";
    List<String> streams =
        List.of(
            event.formatted("a") + event.formatted("b") + "data: {\"history_id\":\"c",
            event.formatted("b") + event.formatted("c"),
            event.formatted("c") + error);
    try (FakeNode node =
            new FakeNode(asked -> new Answer(200, streams.get(asked.number()), Map.of()));
        Client client = new Client(optionsFor(node.url()));
        Watch watch = client.watch(List.of("deal"), "a")) {
      assertEquals("b", watch.next().historyId());
      assertEquals("c", watch.next().historyId());
      assertEquals("revoked", assertThrows(Rejected.class, watch::next).code());
      assertEquals("/v1/watch?kinds=deal&after=b", node.asked.get(1).path());
    }
  }

  @Test
  void whatHttpWouldChangeIsRefusedBeforeItIsSent() {
    for (String key : List.of("", " k", "k\r\nX: y", "é", "k".repeat(1025))) {
      assertThrows(IllegalArgumentException.class, () -> new Send("a:b", "m", Map.of(), key));
    }
    for (String url : List.of("localhost:1", "ftp://a", "http://a/v1", "http://u:p@a", "")) {
      assertThrows(IllegalArgumentException.class, () -> new Client(optionsFor(url)));
    }
  }
}
