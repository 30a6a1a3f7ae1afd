package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;
import static io.chainfs.storage.replica.ReplicaFile.roundDownToChunk;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.journal.Journal;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the mutations of one replica durable, until it is finalized.
 *
 * <p>{@code recordedLength} is the prefix that the synced file and the journal records issued so
 * far cover together. It is at least the file length and {@code durableLength}, and falls behind
 * the buffer's length only after a direct append. The journal never receives bytes beyond a gap.
 */
final class ReplicaWriter implements Journal.Observer {
  /** Bounds the number of small replicas that await finalization. */
  private static final int SEALED_OVERHEAD_BYTES = 2 * CHUNK_BYTES;

  private record Waiter(int length, long notificationCount, CompletableFuture<Void> future) {}

  private final JournaledReplicaStore store;
  private final Journal journal;
  private final StoredReplica replica;
  private final long instanceId;
  private final ReplicaBuffer buffer;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);

  /** The recorded length at each of the latest checkpoints, newest first. */
  private final int[] checkpointLengths = new int[Checkpointer.HISTORY_LENGTH];

  private @Nullable Runnable durabilityListener;
  private long stamp;
  private int recordedLength;
  private int durableLength;

  /** The end of the last direct append. */
  private int directEnd;

  /** The end of the direct appends for which a recovery waits. */
  private int urgentEnd;

  /** The prefix whose durability a sync or a journaled append has requested. */
  private int requestedLength;

  private long requestedNotificationCount;
  private long receivedNotificationCount;
  private int chargedJournaledBytes;
  private int chargedDirectBytes;
  private boolean writing;

  /** The file receives no more writes. */
  private boolean retired;

  /** All bytes in {@code buffer} must be durable in the current checkpoint. */
  ReplicaWriter(StoredReplica replica, long stamp, ReplicaBuffer buffer) {
    this.replica = replica;
    this.stamp = stamp;
    this.buffer = buffer;
    store = replica.getVolume().getStore();
    journal = store.getJournal();
    instanceId = replica.getName().instanceId();
    recordedLength = buffer.getLength();
    durableLength = recordedLength;
    Arrays.fill(checkpointLengths, recordedLength);
  }

  StoredReplica getReplica() {
    return replica;
  }

  ReplicaBuffer getBuffer() {
    return buffer;
  }

  long getStamp() {
    return stamp;
  }

  /** Never falls below the durable length, even after {@link #abandon}. */
  int getLength() {
    return Math.max(durableLength, buffer.getLength());
  }

  int getDurableLength() {
    return durableLength;
  }

  void setDurabilityListener(@Nullable Runnable listener) {
    durabilityListener = listener;
  }

  void recordCreation() {
    journal
        .getEncoder()
        .createReplica(instanceId, replica.getReplicaId(), replica.getBlockId(), stamp);
    requestNotification();
  }

  void setStamp(long newStamp) {
    stamp = newStamp;
    journal.getEncoder().setStamp(instanceId, newStamp);
    requestNotification();
  }

  void recordSeal() {
    ReplicaFileName name = replica.getName();
    journal.getEncoder().sealReplica(instanceId, name.length(), name.storedLength());
    requestNotification();
    updateWriteBack();
  }

  void append(ByteBuf data, int index, int byteCount, boolean direct) {
    int offset = buffer.getLength();
    int end = offset + byteCount;
    if (direct) {
      buffer.appendRetained(data, index, byteCount);
      directEnd = end;
    } else {
      buffer.appendCopy(data, index, byteCount);
      requestedLength = end;
      store.getWriteBack().onJournaledAppend();
      store.getBulkPacer().recordJournaledAppend();
      if (recordedLength == offset && byteCount > 0) {
        journal.getEncoder().appendBytes(instanceId, offset, data, index, byteCount);
        recordedLength = end;
        requestNotification();
      } else {
        recordRequestedBytes();
      }
    }
    if (roundDownToChunk(end) > offset) {
      updateWriteBack();
    }
  }

  CompletableFuture<Void> sync() {
    requestedLength = buffer.getLength();
    recordRequestedBytes();
    Waiter waiter =
        new Waiter(requestedLength, requestedNotificationCount, new CompletableFuture<>());
    if (isSatisfied(waiter)) {
      waiter.future.complete(null);
    } else {
      waiters.add(waiter);
    }
    return waiter.future;
  }

  /**
   * Journals the requested bytes once the file has every whole chunk of direct bytes among them.
   */
  private void recordRequestedBytes() {
    if (requestedLength > recordedLength
        && roundDownToChunk(Math.min(directEnd, requestedLength)) <= recordedLength) {
      RetainedRange range = buffer.retainRange(recordedLength, requestedLength);
      range.writeRecords(instanceId, journal.getEncoder());
      range.release();
      recordedLength = requestedLength;
      requestNotification();
    }
  }

  private void requestNotification() {
    requestedNotificationCount++;
    journal.notifyWhenDurable(this, recordedLength);
  }

  @Override
  public void onDurable(int length) {
    receivedNotificationCount++;
    if (length > durableLength) {
      durableLength = length;
      if (durabilityListener != null && !retired && !replica.isDamaged()) {
        durabilityListener.run();
      }
    }
    while (!waiters.isEmpty() && isSatisfied(waiters.element())) {
      waiters.remove().future.complete(null);
    }
    if (canFinalize()) {
      updateWriteBack();
    }
  }

  private boolean isSatisfied(Waiter waiter) {
    return durableLength >= waiter.length && receivedNotificationCount >= waiter.notificationCount;
  }

  void failWaiters(ChainFsException cause) {
    if (!waiters.isEmpty()) {
      List<Waiter> failed = List.copyOf(waiters);
      waiters.clear();
      store
          .getLoop()
          .execute(() -> failed.forEach(waiter -> waiter.future.completeExceptionally(cause)));
    }
  }

  /** Fails the waiters and drops the buffered bytes, which the file will never receive. */
  void abandon(ChainFsException cause) {
    failWaiters(cause);
    retire();
  }

  private void retire() {
    retired = true;
    buffer.release();
    updateWriteBack();
  }

  /** Returns the number of bytes in whole chunks that the file lacks. */
  int getWritableBytes() {
    return roundDownToChunk(buffer.getLength()) - buffer.getFileLength();
  }

  /** Returns the number of bytes that only a file write can make durable. */
  int getDirectBytes() {
    return retired ? 0 : Math.max(0, roundDownToChunk(directEnd) - recordedLength);
  }

  void expediteWrites() {
    if (getDirectBytes() > 0) {
      urgentEnd = directEnd;
      updateWriteBack();
    }
  }

  boolean hasUrgentBytes() {
    return roundDownToChunk(urgentEnd) > recordedLength;
  }

  boolean canFinalize() {
    return replica.isSealed()
        && durableLength == replica.getName().storedLength()
        && receivedNotificationCount == requestedNotificationCount;
  }

  boolean isWriting() {
    return writing;
  }

  boolean canStartWrite() {
    return !writing && !retired && (getWritableBytes() > 0 || canFinalize());
  }

  /**
   * Reports the buffer's size and state to the write-back policy. The partial last chunk of an open
   * replica is not charged, because write-back cannot free it.
   */
  void updateWriteBack() {
    int directBytes = getDirectBytes();
    int journaledBytes = getWritableBytes() - directBytes;
    journaledBytes += replica.isSealed() && !retired ? SEALED_OVERHEAD_BYTES : 0;
    int journaledDelta = journaledBytes - chargedJournaledBytes;
    int directDelta = directBytes - chargedDirectBytes;
    chargedJournaledBytes = journaledBytes;
    chargedDirectBytes = directBytes;
    replica.getVolume().addUnwrittenBytes(journaledDelta + directDelta);
    store.getWriteBack().updateWriter(this, journaledDelta, directDelta);
  }

  /** Requires {@link #canStartWrite}. {@code maxBytes} is a multiple of the chunk size. */
  ReplicaWrite startWrite(int maxBytes) {
    writing = true;
    updateWriteBack();
    boolean last = canFinalize() && getWritableBytes() <= maxBytes;
    int start = buffer.getFileLength();
    int end = last ? buffer.getLength() : start + Math.min(getWritableBytes(), maxBytes);
    Directory.Mode mode =
        last
            ? Directory.Mode.APPEND // The footer is not aligned.
            : replica.getVolume().chooseAppendMode(/* direct= */ directEnd > start);
    return new ReplicaWrite(this, buffer.retainRange(start, end), last, mode);
  }

  /** Applies a write whose bytes and directory entry are durable. */
  void applyWrite(int fileLength, int[] pendingChecksums, boolean last) {
    if (retired) {
      return;
    }
    if (last) {
      journal.getEncoder().finalizeReplica(instanceId);
      retire();
      store.onReplicaFinalized(replica);
      return;
    }
    int addedCount = (fileLength - buffer.getFileLength()) / CHUNK_BYTES;
    int count = pendingChecksums.length;
    int[] added = Arrays.copyOfRange(pendingChecksums, Math.max(0, count - addedCount), count);
    buffer.advanceFileLength(fileLength, pendingChecksums);
    journal.getEncoder().setFileLength(instanceId, fileLength, added);
    if (fileLength > recordedLength) {
      recordedLength = fileLength;
      requestNotification();
      recordRequestedBytes();
    }
  }

  /** Ends a write, whether or not it was applied. */
  void finishWrite() {
    writing = false;
    updateWriteBack();
  }

  /**
   * Captures the state for a new checkpoint, with the bytes that were recorded before replay
   * starts.
   *
   * @param replayAge 0 if replay starts at this checkpoint, 1 at the previous one, and so on
   */
  ReplicaSnapshot takeSnapshot(int replayAge) {
    System.arraycopy(checkpointLengths, 0, checkpointLengths, 1, checkpointLengths.length - 1);
    checkpointLengths[0] = recordedLength;
    return new ReplicaSnapshot(replica.getName(), stamp, buffer, checkpointLengths[replayAge]);
  }
}
