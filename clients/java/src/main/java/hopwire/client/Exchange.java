package hopwire.client;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    return new Reader(lines != null && info.statusCode() == 200);
  }

  /** Hands the response to the loop, whole or line by line. It looks at each byte once. */
  private final class Reader implements HttpResponse.BodySubscriber<Void> {
    /** No more is asked for while so many lines wait for a reader that has stopped. */
    private static final int LINES_AHEAD = 64;

    private final boolean isStreamed;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final AtomicBoolean isPaused = new AtomicBoolean();
    private ByteArrayOutputStream gathered = new ByteArrayOutputStream();
    private Flow.Subscription subscription;

    Reader(boolean isStreamed) {
      this.isStreamed = isStreamed;
    }

    @Override
    public CompletionStage<Void> getBody() {
      return done;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      this.subscription = subscription;
      subscription.request(1);
    }

    @Override
    public void onNext(List<ByteBuffer> pieces) {
      hasProgressed = true;
      onTheLoop(
          () -> {
            pieces.forEach(this::take);
            isPaused.set(true);
            resumeIfThereIsRoom();
          });
    }

    @Override
    public void onError(Throwable error) {
      done.completeExceptionally(error);
      onTheLoop(() -> abandon(error.toString()));
    }

    @Override
    public void onComplete() {
      done.complete(null);
      onTheLoop(
          () -> {
            if (isStreamed && gathered.size() > 0) {
              endLine();
            }
            end(new Response(head.status(), head.headers(), takeText(), null));
          });
    }

    /** The loop would swallow what is thrown, and so pass over a line or never end a call. */
    private void onTheLoop(Runnable step) {
      link.loop.execute(
          () -> {
            try {
              if (!hasEnded) {
                step.run();
              }
            } catch (RuntimeException | Error error) {
              abandon("it cannot be read: " + error);
            }
          });
    }

    private void take(ByteBuffer piece) {
      byte[] bytes = new byte[piece.remaining()];
      piece.get(bytes);
      int start = 0;
      for (int place = 0; isStreamed && !hasEnded && place < bytes.length; place++) {
        if (bytes[place] == '\n') {
          gathered.write(bytes, start, place - start);
          start = place + 1;
          endLine();
        }
      }
      gathered.write(bytes, start, bytes.length - start);
    }

    private void endLine() {
      linesWithTheReader.incrementAndGet();
      lines.take(takeText(), this::readOn);
    }

    /** A new buffer is begun, so that a stream does not keep the room of its largest line. */
    private String takeText() {
      String text = gathered.toString(StandardCharsets.UTF_8);
      gathered = new ByteArrayOutputStream();
      return text;
    }

    private void readOn() {
      linesWithTheReader.decrementAndGet();
      resumeIfThereIsRoom();
    }

    private void resumeIfThereIsRoom() {
      if (linesWithTheReader.get() < LINES_AHEAD && isPaused.compareAndSet(true, false)) {
        subscription.request(1);
      }
    }
  }
}
