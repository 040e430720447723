package hopwire.client;

import java.net.http.HttpClient;
import java.security.cert.Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** What it takes to talk to any node of one cluster. */
final class Link {
  /** Time for a node's own {@code unknown} to arrive, before the client stops listening. */
  private static final long GRACE_MS = 1_000;

  final Loop loop = new Loop();
  final HttpClient http;
  final Dates dates;
  final long patienceMs;
  final long silenceMs;
  private final List<Certificate> authorities;
  private final long timeoutMs;
  private final Supplier<String> token;

  Link(Options options) {
    authorities = options.ca().map(HttpClients::authoritiesIn).orElse(List.of());
    http = HttpClients.take(authorities);
    dates = new Dates(!options.keepKeys);
    patienceMs = options.patience.toMillis();
    silenceMs = options.silence.toMillis();
    timeoutMs = options.timeout.toMillis();
    token = options.token();
  }

  /** How long a node may be quiet about one request. */
  long waitMs() {
    return timeoutMs + GRACE_MS;
  }

  /** Throws what the supplier of tokens throws. */
  Map<String, String> headers() {
    Map<String, String> headers = new HashMap<>();
    headers.put("Authorization", "Bearer " + Route.headerText("token", token.get().strip()));
    headers.put("Hopwire-Timeout-Ms", Long.toString(timeoutMs));
    return headers;
  }

  /** Call it once, after every exchange has been ended. */
  void close() {
    HttpClients.giveBack(authorities, http);
  }
}
