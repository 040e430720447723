package hopwire.client;

import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * One HTTP request and its response. Only silence ends it early, so an answer may be of any size.
 */
final class Exchange {
  /** A body is given the time that it takes on so slow a link. */
  private static final long UPLOAD_BYTES_PER_SECOND = 16 << 10;

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,15}");

  /** Takes the lines of a 200 as they come, on the client's loop. */
  interface Lines {
    /** Each line must be paid for by running {@code readOn}, on any thread, or reading stops. */
    void take(String line, Runnable readOn);
  }

  /** The failure is null if the response came whole. */
  record Response(int status, HttpHeaders headers, String body, Failure failure) {
    long number(String header, long otherwise) {
      String text = headers == null ? "" : headers.firstValue(header).orElse("");
      return NUMBER.matcher(text).matches() ? Long.parseLong(text) : otherwise;
    }
  }

  private final Link link;
  private final String url;
  private final Lines lines;
  private final Consumer<Response> onHead;
  private final StringBuilder body = new StringBuilder();

  /** Whoever sets this decides whether the request's body leaves, which it does once at most. */
  private final AtomicBoolean isBodyClaimed = new AtomicBoolean();

  private Consumer<Response> onEnd;
  private long waitMs;
  private Future<?> sending;
  private Response head;
  private boolean hasEnded;

  /** Counted in ticks, so that a stall of this process is not blamed on the node. */
  private long quietTicks;

  private volatile boolean hasProgressed;

  /** While a reader has lines to deal with, the node may be quiet because it is held back. */
  private final AtomicInteger linesWithTheReader = new AtomicInteger();

  Exchange(Link link, String url, Lines lines, Consumer<Response> onHead) {
    this.link = link;
    this.url = url;
    this.lines = lines;
    this.onHead = onHead;
  }

  void start(HttpRequest.Builder request, String text, long waitMs, Consumer<Response> onEnd) {
    this.onEnd = onEnd;
    this.waitMs = waitMs;
    if (text != null) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      this.waitMs += 1000 * (bytes.length / UPLOAD_BYTES_PER_SECOND);
      request.header("Content-Type", "application/json").POST(onlyOnce(bytes));
    }
    var response = link.http.sendAsync(request.build(), this::receive);
    sending = response;
    response.whenComplete(
        (whole, error) -> {
          if (error != null) {
            String reason = String.valueOf(error.getCause() != null ? error.getCause() : error);
            link.loop.execute(() -> abandon(reason));
          }
        });
  }

  /** Returns whether anything has arrived since the last tick. */
  boolean tick() {
    boolean hasHeard = hasProgressed;
    hasProgressed = false;
    quietTicks = hasHeard || linesWithTheReader.get() > 0 ? 0 : quietTicks + 1;
    if (quietTicks * Loop.TICK_MS > waitMs) {
      abandon("waited " + waitMs + " ms");
    }
    return hasHeard;
  }

  /**
   * No node runs a send without its body. So if that has not left, and never will, it is aborted.
   */
  void abandon(String reason) {
    if (hasEnded) {
      return;
    }
    boolean neverLeft = isBodyClaimed.compareAndSet(false, true) && head == null;
    sending.cancel(true);
    Failure failure =
        neverLeft
            ? Failure.of(Failure.Kind.ABORTED, "unreachable", "cannot reach " + url + ": " + reason)
            : Failure.noAnswer("no answer from " + url + ": " + reason);
    end(new Response(0, null, "", failure));
  }

  private void end(Response response) {
    if (!hasEnded) {
      hasEnded = true;
      onEnd.accept(response);
    }
  }

  /** The JDK can be set to repeat a POST by itself, which would hide a try that may have run. */
  private HttpRequest.BodyPublisher onlyOnce(byte[] bytes) {
    Flow.Publisher<ByteBuffer> guarded =
        subscriber -> {
          boolean mayLeave = isBodyClaimed.compareAndSet(false, true);
          HttpRequest.BodyPublishers.ofByteArray(mayLeave ? bytes : new byte[0])
              .subscribe(subscriber);
        };
    return HttpRequest.BodyPublishers.fromPublisher(guarded, bytes.length);
  }

  private HttpResponse.BodySubscriber<Void> receive(HttpResponse.ResponseInfo info) {
    hasProgressed = true;
    Response begun = new Response(info.statusCode(), info.headers(), "", null);
    link.loop.execute(
        () -> {
          head = begun;
          onHead.accept(begun);
        });
    Reader reader = new Reader(lines != null && info.statusCode() == 200);
    return new Progress(
        HttpResponse.BodySubscribers.fromLineSubscriber(
            reader, done -> null, StandardCharsets.UTF_8, "\n"));
  }

  /** Hands the response's lines to the loop. */
  private final class Reader implements Flow.Subscriber<String> {
    /** So many lines may be on their way to a reader that has stopped. */
    private static final int LINES_AHEAD = 64;

    private final boolean isStreamed;
    private Flow.Subscription subscription;

    Reader(boolean isStreamed) {
      this.isStreamed = isStreamed;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      this.subscription = subscription;
      subscription.request(isStreamed ? LINES_AHEAD : Long.MAX_VALUE);
    }

    @Override
    public void onNext(String line) {
      link.loop.execute(() -> take(line));
    }

    @Override
    public void onError(Throwable error) {
      link.loop.execute(() -> abandon(error.toString()));
    }

    @Override
    public void onComplete() {
      link.loop.execute(
          () -> end(new Response(head.status(), head.headers(), body.toString(), null)));
    }

    private void take(String line) {
      if (!isStreamed) {
        body.append(line).append('\n');
      } else if (!hasEnded) {
        linesWithTheReader.incrementAndGet();
        lines.take(line, this::readOn);
      }
    }

    private void readOn() {
      linesWithTheReader.decrementAndGet();
      subscription.request(1);
    }
  }

  /** Notes each piece of a response, since one line may take long on a slow link. */
  private final class Progress implements HttpResponse.BodySubscriber<Void> {
    private final HttpResponse.BodySubscriber<Void> reader;

    Progress(HttpResponse.BodySubscriber<Void> reader) {
      this.reader = reader;
    }

    @Override
    public CompletionStage<Void> getBody() {
      return reader.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      reader.onSubscribe(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> pieces) {
      hasProgressed = true;
      reader.onNext(pieces);
    }

    @Override
    public void onError(Throwable error) {
      reader.onError(error);
    }

    @Override
    public void onComplete() {
      reader.onComplete();
    }
  }
}
