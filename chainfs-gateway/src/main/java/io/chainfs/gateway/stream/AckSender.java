package io.chainfs.gateway.stream;

import io.chainfs.client.ChainFsOutputStream;
import org.eclipse.jetty.websocket.api.Callback;

/**
 * Flushes a stream and acknowledges its durable length. Flushes and acks merge under a backlog, so
 * its memory does not grow with the number of messages. Thread-safe.
 */
final class AckSender {
  private static final int MAX_PENDING_FLUSH_COUNT = 32;

  private final StreamSocket socket;
  private final ChainFsOutputStream output;

  // Guarded by this.
  private int pendingFlushCount;
  private boolean flushDeferred;
  private long durableLength;
  private long ackedLength = -1;
  private boolean ackInFlight;
  private boolean warningDue;

  AckSender(StreamSocket socket, ChainFsOutputStream output) {
    this.socket = socket;
    this.output = output;
  }

  void requestFlush() {
    synchronized (this) {
      flushDeferred = pendingFlushCount == MAX_PENDING_FLUSH_COUNT;
      if (flushDeferred) {
        return;
      }
      pendingFlushCount++;
    }
    output.flushAsync().thenAccept(this::completeFlush).exceptionally(socket::failStream);
  }

  /** Adds {@code "ready":false} to the next ack. An idle stream repeats its last one for that. */
  void sendReadinessWarning() {
    synchronized (this) {
      warningDue = true;
    }
    acknowledgeLength(0);
  }

  void acknowledgeLength(long length) {
    long ackLength;
    String warning;
    synchronized (this) {
      durableLength = Math.max(durableLength, length);
      // During a flush, a repeated ack would hide a stall from the client.
      boolean repeatsAck = warningDue && pendingFlushCount == 0;
      if (ackInFlight || (durableLength == ackedLength && !repeatsAck)) {
        return;
      }
      warning = warningDue ? ",\"ready\":false" : "";
      warningDue = false;
      ackInFlight = true;
      ackedLength = durableLength;
      ackLength = durableLength;
    }
    socket
        .getSession()
        .sendText(
            "{\"durable_length\":" + ackLength + warning + "}",
            Callback.from(this::completeAck, socket::failStream));
  }

  private void completeFlush(long length) {
    boolean flushAgain;
    synchronized (this) {
      pendingFlushCount--;
      flushAgain = flushDeferred;
    }
    acknowledgeLength(length);
    if (flushAgain) {
      requestFlush();
    }
  }

  private void completeAck() {
    synchronized (this) {
      ackInFlight = false;
    }
    acknowledgeLength(0);
  }
}
