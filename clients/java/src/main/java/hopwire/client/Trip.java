package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Carries some tries to a node in one HTTP request, and gives each of them exactly one reply. */
final class Trip {
  /** A node that works says something on a stream well within this. */
  private static final long STREAM_SILENCE_MS = 20_000;

  /** The names of a send's four members, with their punctuation. */
  private static final int SEND_OVERHEAD = 50;

  private final Link link;
  private final Node node;

  /** A try that has had its reply is null. */
  private final Gatherer.Try[] tries;

  private long date;

  Trip(Link link, Node node, List<Gatherer.Try> tries) {
    this.link = link;
    this.node = node;
    this.tries = tries.toArray(new Gatherer.Try[0]);
  }

  /** About how many characters a send adds to a request of many. */
  static int sizeOf(Request send) {
    return SEND_OVERHEAD + send.path().length() + send.key().length() + send.body().length();
  }

  void depart(Runnable onEnd) {
    Request first = tries[0].request();
    Map<String, String> headers;
    try {
      headers = link.headers();
    } catch (RuntimeException | Error error) {
      // The loop would swallow it, and these tries would wait for ever.
      replyToTheRest(Failure.of(Failure.Kind.ABORTED, "no_token", "no token: " + error), 0, 0);
      onEnd.run();
      return;
    }
    date = first.isSend() ? link.dates.stamp(headers, tries[0].doubt()) : 0;
    if (tries.length == 1) {
      goAlone(first, headers, onEnd);
    } else {
      goTogether(headers, onEnd);
    }
  }

  private void goAlone(Request request, Map<String, String> headers, Runnable onEnd) {
    if (request.isSend()) {
      headers.put("Idempotency-Key", request.key());
    }
    EventStream stream = request.stream();
    long waitMs = stream == null ? link.waitMs() : Math.max(STREAM_SILENCE_MS, link.waitMs());
    Exchange exchange =
        node.exchange(
            request.path(),
            headers,
            request.body(),
            waitMs,
            stream,
            response -> {
              if (response.failure() == null) {
                judge(0, response.status(), Json.decode(response.body()), retryAfterMs(response));
              } else if (stream != null && stream.isClosed()) {
                reply(0, Reply.unsent(Failure.CLOSED));
              } else {
                loseTheRest(response.failure());
              }
              onEnd.run();
            });
    if (stream != null) {
      stream.comesBy(exchange);
    }
  }

  private void goTogether(Map<String, String> headers, Runnable onEnd) {
    headers.put("Accept", "application/x-ndjson");
    StringJoiner body = new StringJoiner(",", "{\"sends\":[", "]}");
    for (Gatherer.Try each : tries) {
      Request send = each.request();
      String names =
          Json.encode(Map.of("object", send.id(), "message", send.message(), "key", send.key()));
      body.add("{\"arguments\":" + send.body() + "," + names.substring(1));
    }
    node.exchange(
        "/v1/sends",
        headers,
        body.toString(),
        link.waitMs(),
        this::takeAnswer,
        response -> {
          endTogether(response);
          onEnd.run();
        });
  }

  private void takeAnswer(String line, Runnable readOn) {
    readOn.run();
    JsonNode answer = Json.decode(line);
    int index = answer.path("index").isInt() ? answer.get("index").intValue() : -1;
    if (index >= 0 && index < tries.length && tries[index] != null) {
      link.dates.hear(answer.path("time").asLong());
      judge(
          index, answer.path("status").asInt(), answer, 1000L * answer.path("retry_after").asInt());
    }
  }

  /** Only a node's own refusal of the whole request proves that none of its sends ran. */
  private void endTogether(Exchange.Response response) {
    if (response.failure() != null) {
      loseTheRest(response.failure());
      return;
    }
    JsonNode problem = Json.decode(response.body());
    Failure failure = Failure.toldBy(problem, response.status());
    boolean isAboutAll = response.status() != 200 && !problem.has("id") && !problem.has("key");
    if (isAboutAll && failure.kind() == Failure.Kind.REJECTED) {
      // One of the sends may be the cause.
      List.of(tries).forEach(node.gatherer::boardAlone);
    } else if (isAboutAll && failure.kind() == Failure.Kind.ABORTED) {
      replyToTheRest(failure, response.status(), retryAfterMs(response));
    } else {
      String why = "HTTP " + response.status() + ", without this send's answer";
      replyToTheRest(Failure.noAnswer(why), response.status(), 0);
    }
  }

  private void judge(int index, int status, JsonNode answer, long retryAfterMs) {
    Failure failure = tries[index].request().judge(status, answer);
    reply(index, new Reply(answer, failure, status, retryAfterMs, date));
  }

  private void loseTheRest(Failure failure) {
    node.markDown();
    replyToTheRest(failure, 0, 0);
  }

  private void replyToTheRest(Failure failure, int status, long retryAfterMs) {
    for (int index = 0; index < tries.length; index++) {
      if (tries[index] != null) {
        reply(index, new Reply(null, failure, status, retryAfterMs, date));
      }
    }
  }

  private void reply(int index, Reply reply) {
    Failure failure = reply.failure();
    boolean isTheNodesTrouble =
        failure != null
            && (failure.kind() == Failure.Kind.UNKNOWN
                || (reply.status() >= 500 && !failure.isAborted("too_old")));
    if (isTheNodesTrouble) {
      node.noteFailure();
    }
    Gatherer.Try answered = tries[index];
    tries[index] = null;
    answered.onReply().accept(reply);
  }

  private static long retryAfterMs(Exchange.Response response) {
    return 1000 * response.number("Retry-After", 0);
  }
}
