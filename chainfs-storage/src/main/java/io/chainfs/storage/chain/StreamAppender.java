package io.chainfs.storage.chain;

import io.chainfs.protocol.AckFrames;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.storage.copy.ReplicaCopier;
import io.chainfs.storage.copy.ReplicaCopy;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes one stream's packets to its replica, and times the waits for durability. */
final class StreamAppender {
  /** Smaller packets of a bulk stream go to the log, because that needs only one sync. */
  private static final int MIN_UNLOGGED_PACKET_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Replica replica;
  private final ChainStream stream;
  private final long startLength;
  private @Nullable ReplicaCopy prefixCopy;

  /**
   * The bytes that have arrived during {@link #prefixCopy}. On the heap, so it needs no release.
   */
  private ByteBuf earlyBytes = Unpooled.EMPTY_BUFFER;

  private boolean stopped;
  private long receivedLength;
  private long durableLength = AckFrames.NOT_ACKED;

  /** The length up to which the writer has requested a sync. */
  private long syncLength;

  private long waitStartNanos;
  private long lastWaitNanos;

  StreamAppender(EventLoop loop, Replica replica, long startLength, ChainStream stream) {
    this.loop = loop;
    this.stream = stream;
    this.replica = replica;
    this.startLength = startLength;
    receivedLength = startLength;
    syncLength = startLength;
  }

  /** Makes the stamp and the bytes below the start length durable. */
  void start(Pipeline pipeline, ReplicaCopier copier) {
    if (replica.getLength() >= receivedLength) {
      syncPrefix();
    } else {
      prefixCopy = copier.copyPrefix(replica, pipeline, receivedLength);
      earlyBytes = Unpooled.buffer(0, Limits.INITIAL_CREDIT_BYTES);
      continueAfter(prefixCopy.getResult(), this::finishCopy);
    }
  }

  void appendPacket(ByteBuf frame, boolean flush, boolean bulk) throws ChainFsException {
    int payloadBytes = ChainFrames.getPayloadBytes(frame);
    if (prefixCopy != null) {
      earlyBytes.writeBytes(frame, ChainFrames.getPayloadIndex(frame), payloadBytes);
      receivedLength += payloadBytes;
      syncLength = flush ? receivedLength : syncLength;
      return;
    }
    // All replicas are prefixes of one byte sequence, so bytes that are present need no rewrite.
    int presentBytes = (int) Math.min(payloadBytes, replica.getLength() - receivedLength);
    boolean unlogged = bulk && payloadBytes >= MIN_UNLOGGED_PACKET_BYTES;
    if (presentBytes < payloadBytes) {
      replica.append(
          frame,
          ChainFrames.getPayloadIndex(frame) + presentBytes,
          payloadBytes - presentBytes,
          unlogged);
    }
    receivedLength += payloadBytes;
    if (flush) {
      if (!isWaiting()) {
        waitStartNanos = loop.nanoTime();
      }
      syncLength = receivedLength;
      boolean logged = presentBytes < payloadBytes && !unlogged;
      if (!logged && replica.getDurableLength() < receivedLength) {
        continueAfter(replica.sync(), this::updateDurableLength);
      }
    }
    if (presentBytes > 0) {
      updateDurableLength();
    }
  }

  void stop() {
    stopped = true;
    replica.setDurabilityListener(null);
    if (prefixCopy != null) {
      prefixCopy.cancel(new ChainFsException(ErrorCode.STALE_STAMP, "the stream has ended"));
    }
  }

  long getReceivedLength() {
    return receivedLength;
  }

  long getSyncLength() {
    return syncLength;
  }

  /** Returns the durable part of the received length, or {@code NOT_ACKED} before the prefix is. */
  long getDurableLength() {
    return durableLength;
  }

  /** Returns how many more bytes the copy of the prefix permits. */
  long getWritableBytes() {
    return prefixCopy == null ? Long.MAX_VALUE : earlyBytes.maxWritableBytes();
  }

  boolean isCopying() {
    return prefixCopy != null;
  }

  /** Returns the time since the disk's last progress, or else the duration of the last wait. */
  long getDiskWaitNanos() {
    if (prefixCopy != null) {
      return prefixCopy.getDiskWaitNanos();
    }
    return isWaiting() ? Math.max(lastWaitNanos, loop.nanoTime() - waitStartNanos) : lastWaitNanos;
  }

  private boolean isWaiting() {
    return durableLength < syncLength;
  }

  private void finishCopy() {
    try {
      if (earlyBytes.isReadable()) {
        replica.append(earlyBytes, 0, earlyBytes.readableBytes(), /* unlogged= */ false);
      }
      earlyBytes = Unpooled.EMPTY_BUFFER;
      syncPrefix();
    } catch (ChainFsException e) {
      stream.cancel(e);
    }
  }

  private void syncPrefix() {
    prefixCopy = null;
    waitStartNanos = loop.nanoTime();
    replica.setDurabilityListener(this::updateDurableLength);
    replica.expediteWrites();
    continueAfter(
        replica.sync(),
        () -> {
          stream.raiseVisibleLength(startLength);
          recordProgress();
        });
  }

  private void updateDurableLength() {
    if (durableLength != AckFrames.NOT_ACKED) {
      recordProgress();
    }
  }

  private void recordProgress() {
    long length = Math.min(receivedLength, replica.getDurableLength());
    if (length > durableLength) {
      if (isWaiting()) {
        long nowNanos = loop.nanoTime();
        lastWaitNanos = nowNanos - waitStartNanos;
        waitStartNanos = nowNanos;
      }
      durableLength = length;
      stream.updateAckedLength();
    }
  }

  private void continueAfter(CompletableFuture<Void> operation, Runnable nextStep) {
    operation.whenComplete(
        loop.guardCallback(
            (result, error) -> {
              if (error != null) {
                stream.cancel(ChainFsException.from(error));
              } else if (!stopped) {
                nextStep.run();
              }
            }));
  }
}
