package hopwire.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real cluster of three nodes with TLS, run by {@code hopwire dev}. */
final class DevCluster {
  private static final String BINARY = System.getenv().getOrDefault("HOPWIRE_BINARY", "hopwire");

  private final List<JsonNode> nodes;
  private final Process dev;
  private final JsonNode manifest;

  DevCluster(Path folder) throws IOException, InterruptedException {
    dev =
        new ProcessBuilder(BINARY, "dev", "--dir", folder.toString(), "--tls", "--nodes", "3")
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(dev::destroy));
    while (!Files.exists(folder.resolve("dev.json"))) {
      assertTrue(dev.isAlive(), "`hopwire dev` has stopped");
      Thread.sleep(100);
    }
    manifest = Json.decode(Files.readString(folder.resolve("dev.json")));
    nodes = Json.listOf(manifest.get("nodes"), node -> node);
  }

  /** The operator's options, with patience enough for a slow machine. */
  Options options() {
    return new Options()
        .urls(urls())
        .token(manifest.get("token").asText())
        .ca(Path.of(manifest.get("ca").asText()))
        .patience(Duration.ofMinutes(5));
  }

  /** Runs {@code hopwire} as the operator, and demands that it succeeds. */
  void operate(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(BINARY));
    command.addAll(List.of(words));
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put("HOPWIRE_URL", urls());
    builder.environment().put("HOPWIRE_TOKEN", manifest.get("token").asText());
    builder.environment().put("HOPWIRE_CA", manifest.get("ca").asText());
    assertEquals(0, builder.start().waitFor(), command.toString());
  }

  void signalTheFirstNode(String name) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + nodes.get(0).get("pid").asLong();
    assertEquals(0, new ProcessBuilder("sh", "-c", command).start().waitFor());
  }

  void stop() throws InterruptedException {
    dev.destroy();
    dev.waitFor();
  }

  private String urls() {
    return String.join(",", nodes.stream().map(node -> node.get("url").asText()).toList());
  }
}
