package hopwire.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The settings of a {@link Client}. Each method changes one, and returns these options. */
public final class Options {
  private static final Duration TIMEOUT_MAX = Duration.ofSeconds(60);

  /** As good as for ever, and a deadline so far off does not overflow. */
  private static final Duration PATIENCE_MAX = Duration.ofDays(365_000);

  Duration timeout = Duration.ofSeconds(5);
  Duration patience = Duration.ofSeconds(30);
  Duration silence = Duration.ofSeconds(1);
  boolean keepKeys;
  Boolean followNodes;
  private String urls;
  private Supplier<String> token;
  private Path ca;

  /** The URLs, the token and the authority come from the environment unless they are given. */
  public Options() {}

  /** A few nodes of each region. By default {@code HOPWIRE_URL}, with commas between. */
  public Options urls(String... urls) {
    this.urls = String.join(",", urls);
    return this;
  }

  /** By default {@code HOPWIRE_TOKEN}. */
  public Options token(String token) {
    String checked = Route.headerText("token", token.strip());
    return token(() -> checked);
  }

  /**
   * The supplier is asked for every request, so a resend has the newest token. It must not block.
   */
  public Options token(Supplier<String> token) {
    this.token = token;
    return this;
  }

  /** The cluster's {@code ca.pem}. By default {@code HOPWIRE_CA}, or else the JDK's authorities. */
  public Options ca(Path ca) {
    this.ca = ca;
    return this;
  }

  /** How long a node may work on one try before it answers {@code unknown}. 5 s by default. */
  public Options timeout(Duration timeout) {
    if (timeout.toMillis() < 1 || timeout.compareTo(TIMEOUT_MAX) > 0) {
      throw new IllegalArgumentException("the timeout must be from 1 ms to 60 s");
    }
    this.timeout = timeout;
    return this;
  }

  /** How long a call goes on trying again. 30 s by default, and zero means one try. */
  public Options patience(Duration patience) {
    this.patience = patience.compareTo(PATIENCE_MAX) < 0 ? patience : PATIENCE_MAX;
    return this;
  }

  /** How long a node may leave a probe unanswered before it is left. 1 s by default. */
  public Options silence(Duration silence) {
    this.silence = silence;
    return this;
  }

  /**
   * Has the cluster remember each send's key for good, and not only for its retention. It is off by
   * default, since each such key takes storage for ever. Use it for keys that may be sent again
   * days later. See journal/bugs/file-sent-again-pays-twice.md.
   */
  public Options keepKeys(boolean keepKeys) {
    this.keepKeys = keepKeys;
    return this;
  }

  /**
   * Whether to use the nodes that the cluster lists. By default a client does so after 5 s, if the
   * list has one of its URLs. With {@code true} it does so at once, and even from behind a proxy.
   */
  public Options followNodes(boolean followNodes) {
    this.followNodes = followNodes;
    return this;
  }

  List<String> urls() {
    String given = urls != null ? urls : required("HOPWIRE_URL");
    return Arrays.stream(given.split(",")).map(String::strip).filter(it -> !it.isEmpty()).toList();
  }

  Supplier<String> token() {
    return token != null ? token : new Options().token(required("HOPWIRE_TOKEN")).token;
  }

  Optional<Path> ca() {
    return Optional.ofNullable(ca).or(() -> variable("HOPWIRE_CA").map(Path::of));
  }

  private static String required(String name) {
    String advice = "give the client its URLs and token, or set " + name;
    return variable(name).orElseThrow(() -> new IllegalArgumentException(advice));
  }

  private static Optional<String> variable(String name) {
    return Optional.ofNullable(System.getenv(name)).map(String::strip).filter(it -> !it.isEmpty());
  }
}
