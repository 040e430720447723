package hopwire.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client against real processes, with TLS. */
@Timeout(900)
class RealClusterTest {
  /** It is odd and above 2^53, so no float can hold it. */
  private static final long AMOUNT = (1L << 53) + 1;

  private record Payment(String to, long amount) {}

  private record Fill(Instant at, BigDecimal price) {}

  private DevCluster cluster;
  private Client client;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = new DevCluster(folder);
    client = new Client(cluster.options());
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    cluster.stop();
  }

  @Test
  void valuesAreExactInEveryWayOfReadingThem() throws Exception {
    readAPayment();
    cluster.operate("deploy", System.getenv("HOPWIRE_SAMPLER"));
    readADeal();
    searchPastAPage();
  }

  @Test
  void paymentsRunOnceAndAWatchMissesNothingThoughANodeIsPausedAndKilled() throws Exception {
    cluster.operate("deploy", System.getenv("HOPWIRE_SAMPLER"));
    Map<String, Object> terms = Map.of("side", "buy", "quantity", 1);
    client.send("deal:d", "strike", Map.of("firm", "acme", "terms", terms), "strike");
    List<Send> sends =
        IntStream.range(0, 1200)
            .mapToObj(n -> new Send("deal:d", "pay", Map.of(), "k" + n))
            .toList();

    payThrough("STOP", sends.subList(0, 600));
    cluster.signalTheFirstNode("CONT");
    payThrough("KILL", sends.subList(600, 1200));

    List<Entry> history = client.history("deal:d", 1).toList();
    assertEquals(
        sends.stream().map(Send::key).sorted().toList(),
        history.stream().map(Entry::request).sorted().toList());
    assertEquals(
        history.stream().map(Entry::historyId).toList(),
        client.sendAll(sends).stream().map(it -> ((Committed) it).historyId()).sorted().toList());
    assertEquals(1200, client.get("deal:d").orElseThrow().fields().get("paid").longValue());
  }

  /** A new client prefers the first of nodes that are equally near. */
  private void payThrough(String signal, List<Send> sends) throws Exception {
    try (Client fresh = new Client(cluster.options());
        Watch watch = fresh.watch(List.of("deal"), fresh.now(), "acme")) {
      long seq = fresh.get("deal:d").orElseThrow().seq();
      long last = seq + sends.size();
      List<CompletableFuture<Committed>> open = sends.stream().map(fresh::sendAsync).toList();
      for (boolean hasStruck = false; seq < last; ) {
        for (Change change : watch.next().entries()) {
          assertEquals(++seq, change.seq());
          if (!hasStruck) {
            cluster.signalTheFirstNode(signal);
            hasStruck = true;
          }
        }
      }
      open.forEach(CompletableFuture::join);
    }
  }

  private void readAPayment() throws Exception {
    client.send("account:rich", "open", Map.of("balance", Long.MAX_VALUE), "open");
    client.send("account:poor", "open", Map.of("balance", 0), "open");
    String before = client.now();
    String key = "a/b ?+%\"";
    Committed paid = client.send("account:rich", "pay", new Payment("account:poor", AMOUNT), key);

    assertEquals(Long.MAX_VALUE - AMOUNT, balanceOf("account:rich", null));
    assertEquals(Long.MAX_VALUE, balanceOf("account:rich", before));
    assertEquals(Optional.empty(), client.get("account:nobody"));
    assertEquals(Optional.of(paid), client.receipt("account:rich", key));
    assertEquals(Optional.empty(), client.receipt("account:rich", key, "acme"));
    Entry entry = client.history("account:poor", 1).next();
    assertEquals(List.of(paid.historyId(), key), List.of(entry.historyId(), entry.request()));
    List<Transaction> fed = client.feed(before, client.now()).toList();
    assertEquals(List.of(paid.historyId()), fed.stream().map(Transaction::historyId).toList());
    assertEquals(AMOUNT, fed.get(0).json().at("/arguments/amount").longValue());

    Cursor<Transaction> following = client.feed(paid.historyId(), null);
    Committed stated = client.send("account:poor", "statement", Map.of(), "statement");
    assertEquals(AMOUNT, stated.result().longValue());
    assertEquals(stated.historyId(), following.next().historyId());

    List<Outcome> outcomes =
        client.sendAll(
            List.of(
                new Send("account:poor", "pay", new Payment("account:rich", AMOUNT + 1), "much"),
                new Send("account:poor", "pey", Map.of(), "slip"),
                new Send("no id", "pay", Map.of(), "slip"),
                new Send(
                    client.datedId("account", "brief"), "open", Map.of("balance", 0), "open")));
    assertEquals("insufficient_funds", assertInstanceOf(Refused.class, outcomes.get(0)).code());
    assertEquals("unknown_message", assertInstanceOf(Rejected.class, outcomes.get(1)).code());
    assertInstanceOf(Rejected.class, outcomes.get(2));
    assertInstanceOf(Committed.class, outcomes.get(3));
    assertThrows(Refused.class, () -> client.receipt("account:poor", "much"));
  }

  private void readADeal() throws Exception {
    BigInteger fee = BigInteger.TWO.pow(100).add(BigInteger.ONE);
    Instant at = Instant.parse("2027-01-08T17:00:00.123456Z");
    Map<String, Object> terms =
        Map.of(
            "side",
            "sell",
            "quantity",
            -3,
            "fees",
            Map.of("é🏦\n", fee),
            "fills",
            List.of(new Fill(at, new BigDecimal("1E-7"))));
    client.send("deal:d", "strike", Map.of("firm", "acme", "terms", terms), "strike");

    JsonNode fees = client.send("deal:d", "pay", Map.of(), "pay").result().get("fees");
    assertEquals(fee, new BigInteger(fees.get("é🏦\n").asText()));
    JsonNode fill = client.query("deal:d", "fillsSince", Map.of("since", at)).get(0);
    assertEquals("0.0000001", fill.get("price").asText());
    assertEquals(Instant.parse("2027-01-08T17:00:00.123Z"), Instant.parse(fill.get("at").asText()));
    Map<String, Object> later = Map.of("since", at.plusSeconds(1));
    assertThrows(Refused.class, () -> client.query("deal:d", "fillsSince", later));
  }

  private void searchPastAPage() throws Exception {
    Instant first = Instant.parse("2027-01-08T00:00:00Z");
    List<Send> notes =
        IntStream.range(0, 1100)
            .mapToObj(
                n -> {
                  Map<String, Object> note = Map.of("firm", "acme", "at", first.plusSeconds(n));
                  return new Send("note:" + n, "write", note, "write");
                })
            .toList();
    assertTrue(client.sendAll(notes).stream().allMatch(Committed.class::isInstance));

    Search search = new Search("note", "byTime").is("acme").from(first.plusSeconds(50));
    assertEquals(
        IntStream.range(50, 1100).mapToObj(n -> "note:" + (1149 - n)).toList(),
        client.search(search.descending()).toList().stream().map(HopwireObject::id).toList());
  }

  private long balanceOf(String account, String at) throws HopwireException {
    return client.get(account, at).orElseThrow().fields().get("balance").longValue();
  }
}
