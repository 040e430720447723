package hopwire.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** What it takes to talk to any node of one cluster. */
final class Link {
  /** Time for a node's own {@code unknown} to arrive, before the client stops listening. */
  private static final long GRACE_MS = 1_000;

  final Loop loop = new Loop();
  final HttpClient http;
  final Dates dates;
  final long patienceMs;
  final long silenceMs;
  private final long timeoutMs;
  private final Supplier<String> token;

  Link(Options options) {
    // The JDK's HTTP/2 cannot ping, and would keep using a connection to a machine that is gone.
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    options.ca().ifPresent(path -> builder.sslContext(trusting(path)));
    http = builder.build();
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

  private static SSLContext trusting(Path ca) {
    try (InputStream pem = Files.newInputStream(ca)) {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority " + authorities.size(), each);
      }
      if (authorities.size() == 0) {
        throw new IllegalArgumentException(ca + " holds no certificate");
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException error) {
      throw new IllegalArgumentException(
          "cannot read a certificate from " + ca + ": " + error, error);
    }
  }
}
