package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A node on loopback that answers as a test tells it to, and keeps what it was asked. */
final class FakeNode implements AutoCloseable {
  /** The cluster time of the first answer. Each later one tells a millisecond more. */
  static final long FIRST_TIME = 1_800_000_000_000L;

  static final Answer HANG_UP = new Answer(0, "", Map.of());

  record Asked(int number, String path, Headers headers, JsonNode body) {
    String header(String name) {
      return headers.getFirst(name);
    }

    boolean onlyAsksTheTime() {
      return "0".equals(header("Hopwire-Sent-After"));
    }

    /** A node's answer to this lone send. */
    Answer answer(int status, String outcome, String code) {
      String object = path.split("/")[3];
      return new Answer(status, about(object, header("Idempotency-Key"), outcome, code), Map.of());
    }

    Answer committed() {
      return answer(200, "committed", "");
    }
  }

  record Answer(int status, String body, Map<String, String> headers) {
    Answer with(String header, String value) {
      return new Answer(status, body, Map.of(header, value));
    }
  }

  final List<Asked> asked = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;

  /** The script sees no probe, and no request for the list of nodes. */
  FakeNode(Function<Asked, Answer> script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 128);
    server.setExecutor(threads);
    server.createContext("/readyz", exchange -> respond(exchange, new Answer(200, "{}", Map.of())));
    server.createContext(
        "/v1/nodes", exchange -> respond(exchange, new Answer(200, "{\"nodes\":[]}", Map.of())));
    server.createContext("/", exchange -> respond(exchange, script.apply(record(exchange))));
    server.start();
  }

  static String about(String object, String key, String outcome, String code) {
    return Json.encode(
        Map.of(
            "id", object,
            "key", key,
            "outcome", outcome,
            "code", code,
            "history_id", "h-" + key,
            "result", key));
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private synchronized Asked record(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    String path = exchange.getRequestURI().getPath();
    String query = exchange.getRequestURI().getQuery();
    Asked request =
        new Asked(
            asked.size(),
            query == null ? path : path + "?" + query,
            exchange.getRequestHeaders(),
            Json.decode(body));
    exchange.getResponseHeaders().set("Hopwire-Time", Long.toString(FIRST_TIME + asked.size()));
    asked.add(request);
    return request;
  }

  private static void respond(HttpExchange exchange, Answer answer) throws IOException {
    try (exchange) {
      if (answer != HANG_UP) {
        byte[] body = answer.body().getBytes(StandardCharsets.UTF_8);
        answer.headers().forEach(exchange.getResponseHeaders()::set);
        exchange.sendResponseHeaders(answer.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }
}
