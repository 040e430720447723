package hopwire.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Java 17 cannot close an {@code HttpClient}, whose connections and threads last until a garbage
 * collection. So a closed client leaves its own for the next one that trusts the same authorities.
 */
final class HttpClients {
  private static final Map<List<Certificate>, Deque<HttpClient>> SPARE = new ConcurrentHashMap<>();

  private HttpClients() {}

  /** With no authorities, it trusts those of the system. */
  static HttpClient take(List<Certificate> authorities) {
    HttpClient spare = spareFor(authorities).poll();
    if (spare != null) {
      return spare;
    }
    // The JDK's HTTP/2 cannot ping, and would keep using a connection to a machine that is gone.
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return (authorities.isEmpty() ? builder : builder.sslContext(trusting(authorities))).build();
  }

  static void giveBack(List<Certificate> authorities, HttpClient http) {
    spareFor(authorities).push(http);
  }

  static List<Certificate> authoritiesIn(Path ca) {
    try {
      // Windows editors begin a file with a byte order mark. This encoding keeps all other bytes.
      String file = Files.readString(ca, StandardCharsets.ISO_8859_1);
      byte[] pem = file.replace("\u00ef\u00bb\u00bf-", "-").getBytes(StandardCharsets.ISO_8859_1);
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      List<Certificate> found =
          List.copyOf(factory.generateCertificates(new ByteArrayInputStream(pem)));
      if (found.isEmpty()) {
        throw new IllegalArgumentException(ca + " holds no certificate");
      }
      return found;
    } catch (IOException | GeneralSecurityException error) {
      throw new IllegalArgumentException(
          "cannot read a certificate from " + ca + ": " + error, error);
    }
  }

  private static Deque<HttpClient> spareFor(List<Certificate> authorities) {
    return SPARE.computeIfAbsent(authorities, unused -> new ConcurrentLinkedDeque<>());
  }

  private static SSLContext trusting(List<Certificate> authorities) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : authorities) {
        store.setCertificateEntry("authority " + store.size(), each);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (IOException | GeneralSecurityException error) {
      throw new IllegalArgumentException("cannot trust these authorities: " + error, error);
    }
  }
}
