package io.chainfs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The response to a copy, which may outlast its client's read timeout. As in Amazon S3, a slow one
 * has status 200 and whitespace before its document, which is a result or an error.
 */
final class SlowResponse {
  private static final Duration WHITESPACE_INTERVAL = Duration.ofSeconds(1);

  /** Clients that use curl time out below a rate of one byte per second. */
  private static final String WHITESPACE = " ".repeat(16);

  private final S3Exchange exchange;
  private Scheduler.@Nullable Task timer;
  private boolean stopped;

  /** Null until the status is sent. */
  private @Nullable CompletableFuture<Void> lastWrite;

  SlowResponse(S3Exchange exchange) {
    this.exchange = exchange;
  }

  /** Call it after the checks whose status a client may need. Later calls have no effect. */
  synchronized void startTimer() {
    if (timer == null) {
      scheduleWhitespace();
    }
  }

  /** Returns whether the status is sent, so that an error must go to {@link #sendDocument}. */
  synchronized boolean stopTimer() {
    stopped = true;
    if (timer != null) {
      timer.cancel();
    }
    return lastWrite != null;
  }

  synchronized CompletableFuture<Void> sendDocument(XmlWriter document) throws S3Exception {
    stopTimer();
    if (lastWrite == null) {
      return exchange.sendDocument(document);
    }
    ByteBuffer rootElement =
        ByteBuffer.wrap(document.finishDocument()).position(XmlWriter.DECLARATION.length());
    return lastWrite.thenCompose(written -> writeBytes(rootElement, /* last= */ true));
  }

  private void scheduleWhitespace() {
    timer =
        exchange
            .getRequest()
            .getComponents()
            .getScheduler()
            .schedule(this::sendWhitespace, WHITESPACE_INTERVAL);
  }

  private synchronized void sendWhitespace() {
    if (stopped) {
      return;
    }
    if (lastWrite == null) {
      exchange.getResponse().getHeaders().put(HttpHeader.CONTENT_TYPE, S3Exchange.XML_TYPE);
      lastWrite = writeBytes(UTF_8.encode(XmlWriter.DECLARATION), /* last= */ false);
    } else if (lastWrite.isDone() && !lastWrite.isCompletedExceptionally()) {
      lastWrite = writeBytes(UTF_8.encode(WHITESPACE), /* last= */ false);
    }
    scheduleWhitespace();
  }

  private CompletableFuture<Void> writeBytes(ByteBuffer bytes, boolean last) {
    Callback.Completable written = new Callback.Completable(Callback.InvocationType.NON_BLOCKING);
    exchange.getResponse().write(last, bytes, written);
    return written;
  }
}
