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

  void acknowledgeLength(long length) {
    long ackLength;
    synchronized (this) {
      durableLength = Math.max(durableLength, length);
      if (ackInFlight || durableLength == ackedLength) {
        return;
      }
      ackInFlight = true;
      ackedLength = durableLength;
      ackLength = durableLength;
    }
    socket
        .getSession()
        .sendText(
            "{\"durable_length\":" + ackLength + "}",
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
