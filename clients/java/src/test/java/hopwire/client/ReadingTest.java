package hopwire.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hopwire.client.FakeNode.Answer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a node can send is read, and one call's trouble is no other's. */
@Timeout(180)
class ReadingTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final String TIME = "2027-01-08T17:00:00Z";

  private static Options optionsFor(FakeNode node) {
    return new Options().urls(node.url()).token("t").timeout(LONG).silence(LONG).patience(LONG);
  }

  private static Answer ok(String body) {
    return new Answer(200, body, Map.of());
  }

  private static String event(String id, String time, String extra) {
    return "data: {\"history_id\":\"%s\",\"time\":\"%s\",\"entries\":[],\"extra\":%s}\n\n"
        .formatted(id, time, extra);
  }

  /** Jackson gives all of these 512 keys one hash. */
  private static String mapOfCollidingKeys() {
    return IntStream.range(512, 1024)
        .mapToObj(bits -> Integer.toBinaryString(bits).replace("0", "Ab").replace("1", "BA"))
        .collect(Collectors.joining("\":1,\"", "{\"", "\":1}"));
  }

  @Test
  void aWatchGivesEveryEventWhateverItsKeysAndSize() throws Exception {
    // Searching a line from its start after each piece would take many minutes for this.
    String large =
        Json.encode(List.of("é".repeat(9 << 20), "x".repeat(19 << 20), "y".repeat(19 << 20)));
    String many =
        IntStream.range(0, 500)
            .mapToObj(it -> event("n" + it, TIME, "1"))
            .collect(Collectors.joining());
    String events = event("b", TIME, mapOfCollidingKeys()) + event("c", TIME, large) + many;
    try (FakeNode node = new FakeNode(asked -> ok(events));
        Client client = new Client(optionsFor(node));
        Watch watch = client.watch(List.of("deal"), "a")) {
      assertEquals("b", watch.next().historyId());
      assertEquals("c", watch.next().historyId());
      for (int number = 0; number < 500; number++) {
        assertEquals("n" + number, watch.next().historyId());
      }
    }
  }

  @Test
  void aWatchDoesNotGoPastAnEventThatItCannotRead() throws Exception {
    try (FakeNode node = new FakeNode(asked -> ok(event("b", "noon", "1") + event("c", TIME, "1")));
        Client client = new Client(optionsFor(node));
        Watch watch = client.watch(List.of("deal"), "a")) {
      assertThrows(Unknown.class, watch::next);
      assertThrows(Unknown.class, watch::next);
    }
  }

  @Test
  void callsThatALostControllerHoldsLeavePlacesForTheOthers() throws Exception {
    String lost =
        "{\"id\":\"account:lost\",\"outcome\":\"aborted\","
            + "\"code\":\"unreachable\",\"controller\":0}";
    int calls = 300;
    AtomicInteger firstTries = new AtomicInteger();
    CompletableFuture<Void> end = new CompletableFuture<>();
    try (FakeNode node =
        new FakeNode(
            asked -> {
              if (!asked.path().contains("lost")) {
                return ok("{\"id\":\"account:sound\"}");
              } else if (asked.path().endsWith("=" + firstTries.get())) {
                firstTries.incrementAndGet();
              } else {
                end.join();
              }
              return new Answer(503, lost, Map.of());
            })) {
      Cluster cluster = new Cluster(optionsFor(node));
      for (int number = 0; number < calls; number++) {
        Route route = new Route("objects", "account:lost").with("at", "" + number);
        cluster.ask(Request.read(route, "account:lost"));
        while (firstTries.get() == number) {
          Thread.sleep(1);
        }
      }
      cluster.await(Request.read(new Route("objects", "account:sound"), "account:sound"));
      cluster.close();
    } finally {
      end.complete(null);
    }
  }

  @Test
  void aNewClientTakesOverTheConnectionsOfAClosedOneAndOfNoOther(@TempDir Path folder)
      throws Exception {
    Path ca = folder.resolve("ca.pem");
    TrustManagerFactory system = TrustManagerFactory.getInstance("PKIX");
    system.init((KeyStore) null);
    X509TrustManager trust = (X509TrustManager) system.getTrustManagers()[0];
    byte[] any = trust.getAcceptedIssuers()[0].getEncoded();
    // As a Windows editor saves it.
    String pem = "\ufeff-----BEGIN CERTIFICATE-----\r\n%s\r\n-----END CERTIFICATE-----\r\n";
    Files.writeString(ca, pem.formatted(Base64.getMimeEncoder().encodeToString(any)));
    Options options = new Options().urls("https://127.0.0.1:1").token("t").ca(ca);
    Cluster first = new Cluster(options);
    Cluster second = new Cluster(options);
    assertNotSame(first.link.http, second.link.http);
    first.close();
    first.close();
    CompletableFuture.runAsync(() -> {}, first.link.loop).join();
    Cluster third = new Cluster(options);
    Cluster fourth = new Cluster(options);
    assertSame(first.link.http, third.link.http);
    assertNotSame(first.link.http, fourth.link.http);
    List.of(second, third, fourth).forEach(Cluster::close);
  }
}
