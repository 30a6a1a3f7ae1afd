package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;
import static io.chainfs.storage.invariant.Invariants.requireAtMost;
import static io.chainfs.storage.volume.ReplicaFile.roundDownToChunk;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.cache.ReplicaBuffer;
import io.chainfs.storage.cache.RetainedRange;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.log.LogRange;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the mutations of one replica durable, until it is finalized.
 *
 * <p>The recorded length falls behind the buffer's end only after an unlogged append. The log never
 * receives bytes beyond such a gap, so the durable bytes are always a prefix.
 */
public final class ReplicaWriter implements SegmentedLog.Observer {
  /**
   * With more bytes that only the log holds, an unlogged append would wait long for their rewrite.
   */
  private static final int MAX_LOGGED_BYTES_BEFORE_UNLOGGED_APPEND = 4 << 20;

  private static final int MAX_BUFFERED_LAST_WRITE_BYTES = 32 << 10;
  private static final Duration MIN_LOG_SCRUB_AGE = Duration.ofHours(1);

  private record Waiter(int length, long notificationCount, CompletableFuture<Void> future) {}

  private final EventLoop loop;
  private final SegmentedLog log;
  private final UnfinalizedReplicas unfinalized;
  private final StoredReplica replica;
  private final long instanceId;
  private final long creationNanos;
  private final ReplicaContent content;
  private final ReplicaBuffer buffer;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);
  private @Nullable Runnable durabilityListener;
  private int durableLength;

  /** The end of the last unlogged append. */
  private int unloggedEnd;

  /** The end of the unlogged appends for which a recovery waits. */
  private int urgentEnd;

  /** The prefix that compaction has asked to move into the file. */
  private int rewriteEnd;

  /** The prefix whose durability a sync or a logged append has requested. */
  private int requestedLength;

  private long requestedNotificationCount;
  private long receivedNotificationCount;

  /** Until this notification, the log cannot serve the relocated bytes. */
  private long relocationNotificationCount;

  private int chargedLoggedBytes;
  private int chargedUnloggedBytes;
  private int chargedCachedBytes;
  private WorkClass unloggedClass = WorkClass.BULK;
  private boolean hasWaiters;
  private boolean hasFile;
  private boolean writing;
  private boolean mayUseReserve;

  /** The file receives no more writes. */
  private boolean retired;

  /** The file receives no writes until the replica is verified. */
  private boolean suspended;

  ReplicaWriter(
      EventLoop loop,
      SegmentedLog log,
      UnfinalizedReplicas unfinalized,
      StoredReplica replica,
      ReplicaContent content,
      boolean hasFile) {
    this.loop = loop;
    this.log = log;
    this.unfinalized = unfinalized;
    this.replica = replica;
    this.content = content;
    this.hasFile = hasFile;
    suspended = replica.getHealth() == StoredReplica.Health.UNAVAILABLE;
    buffer = content.buffer;
    creationNanos = loop.nanoTime();
    instanceId = replica.getName().instanceId();
    durableLength = content.recordedLength;
  }

  public StoredReplica getReplica() {
    return replica;
  }

  public ReplicaContent getContent() {
    return content;
  }

  /** Never falls below the durable length, even after {@link #abandon}. */
  public int getLength() {
    return Math.max(durableLength, buffer.getEnd());
  }

  int getDurableLength() {
    return durableLength;
  }

  void setDurabilityListener(@Nullable Runnable listener) {
    durabilityListener = listener;
  }

  void recordCreation() {
    log.getEncoder()
        .createReplica(instanceId, replica.getReplicaId(), replica.getBlockId(), content.stamp);
    requestNotification();
  }

  void setStamp(long stamp) {
    content.stamp = stamp;
    unloggedClass = WorkClass.BULK;
    log.getEncoder().setStamp(instanceId, stamp);
    requestNotification();
  }

  void recordDemotion() {
    content.stamp = 0;
    log.getEncoder().demoteReplica(instanceId, replica.getReplicaId());
    requestNotification();
  }

  void recordSeal() {
    ReplicaFileName name = replica.getName();
    log.getEncoder().sealReplica(instanceId, name.length(), name.storedLength());
    requestNotification();
    unfinalized.addSealed(this);
    if (unloggedEnd > 0 && buffer.getEnd() - unloggedEnd < unloggedEnd) {
      // Waiting for a deletion would save little.
      requestRewrite(Integer.MAX_VALUE);
    }
  }

  /** Returns whether an unlogged append would go to the file. Otherwise it is logged. */
  boolean acceptsUnloggedAppend() {
    return buffer.getStart() <= content.fileLength
        && content.recordedLength - content.fileLength <= MAX_LOGGED_BYTES_BEFORE_UNLOGGED_APPEND;
  }

  void append(ByteBuf data, int index, int byteCount, boolean unlogged) {
    int offset = buffer.getEnd();
    requireAtMost(
        loop,
        durableLength,
        offset,
        "durableLength=%d exceeds the appended offset=%d of replicaId=%d",
        replica.getReplicaId());
    int end = offset + byteCount;
    if (unlogged && acceptsUnloggedAppend()) {
      buffer.appendRetained(data, index, byteCount);
      unloggedEnd = end;
    } else {
      buffer.appendCopy(data, index, byteCount);
      requestedLength = end;
      if (content.recordedLength == offset && byteCount > 0) {
        log.appendData(instanceId, content.extents, offset, data, index, byteCount);
        content.recordedLength = end;
        requestNotification();
      } else {
        recordRequestedBytes();
      }
    }
    if (roundDownToChunk(end) > offset) {
      updateState();
    }
  }

  CompletableFuture<Void> sync() {
    requestedLength = buffer.getEnd();
    recordRequestedBytes();
    Waiter waiter =
        new Waiter(requestedLength, requestedNotificationCount, new CompletableFuture<>());
    if (isSatisfied(waiter)) {
      waiter.future.complete(null);
    } else {
      waiters.add(waiter);
      hasWaiters = true;
    }
    return waiter.future;
  }

  /** Logs the requested bytes once the file has every whole chunk of unlogged bytes among them. */
  private void recordRequestedBytes() {
    if (requestedLength > content.recordedLength
        && roundDownToChunk(Math.min(unloggedEnd, requestedLength)) <= content.recordedLength) {
      RetainedRange range = buffer.retainRange(content.recordedLength, requestedLength);
      for (ByteBuf slice : range.getSlices()) {
        log.appendData(
            instanceId, content.extents, content.recordedLength, slice, 0, slice.readableBytes());
        content.recordedLength += slice.readableBytes();
      }
      range.release();
      requestNotification();
    }
  }

  private void requestNotification() {
    requestedNotificationCount++;
    log.notifyWhenDurable(this, content.recordedLength);
  }

  @Override
  public void onDurable(int length) {
    receivedNotificationCount++;
    requireAtMost(
        loop,
        receivedNotificationCount,
        requestedNotificationCount,
        "notificationCount=%d exceeds requestedCount=%d of replicaId=%d",
        replica.getReplicaId());
    if (length > durableLength) {
      durableLength = length;
      if (durabilityListener != null && !retired && replica.isAvailable()) {
        durabilityListener.run();
      }
    }
    while (hasWaiters && isSatisfied(waiters.element())) {
      Waiter waiter = waiters.remove();
      hasWaiters = !waiters.isEmpty();
      waiter.future.complete(null);
    }
    if (canFinalize()) {
      updateState();
    }
  }

  @Override
  public void fillPadding() {
    int start = log.findMergeStart(content.extents);
    if (start >= buffer.getStart()) {
      RetainedRange range = buffer.retainRange(start, content.extents.getEndOffset());
      log.appendMergedData(instanceId, content.extents, start, range.getViews());
      range.release();
    }
  }

  private boolean isSatisfied(Waiter waiter) {
    return durableLength >= waiter.length && receivedNotificationCount >= waiter.notificationCount;
  }

  public void failWaiters(ChainFsException cause) {
    if (hasWaiters) {
      List<Waiter> failed = List.copyOf(waiters);
      waiters.clear();
      hasWaiters = false;
      loop.execute(() -> failed.forEach(waiter -> waiter.future.completeExceptionally(cause)));
    }
  }

  /**
   * Fails the waiters and drops the bytes that the file lacks. The replica's deletion or damage
   * must have been logged, or the log must have stopped.
   */
  public void abandon(ChainFsException cause) {
    failWaiters(cause);
    content.truncated = true;
    retire();
  }

  private void retire() {
    retired = true;
    log.releaseExtents(content.extents, Integer.MAX_VALUE);
    content.truncateToFile();
    unfinalized.removeSealed(this);
    updateState();
  }

  void expediteWrites() {
    if (getUnloggedBytes() > 0) {
      urgentEnd = unloggedEnd;
      updateState();
    }
  }

  void setMayUseReserve() {
    mayUseReserve = true;
  }

  public boolean mayUseReserve() {
    return mayUseReserve && !replica.getPartition().getVolume().isFailed();
  }

  void setUnloggedClass(WorkClass workClass) {
    unloggedClass = workClass;
  }

  /**
   * Moves the whole chunks before {@code end} to the file. Beyond the length, it also finalizes.
   */
  public void requestRewrite(int end) {
    if (end > rewriteEnd) {
      rewriteEnd = end;
      updateState();
    }
  }

  /** Returns the number of bytes that the file lacks. */
  public int getUnwrittenBytes() {
    return buffer.getEnd() - content.fileLength;
  }

  /** Returns the number of bytes that only a file write can make durable. */
  public int getUnloggedBytes() {
    return retired ? 0 : Math.max(0, roundDownToChunk(unloggedEnd) - content.recordedLength);
  }

  public int getCachedBytes() {
    return chargedCachedBytes;
  }

  /** Drops the cached bytes that the file holds, and optionally those that the log holds. */
  public void evictBytes(boolean includeLogged) {
    boolean all = includeLogged && content.recordedLength == buffer.getEnd();
    buffer.discardBefore(
        Math.max(content.fileLength, all ? roundDownToChunk(closeDurableExtents()) : 0));
    updateState();
  }

  /** Returns the end of the bytes that the log can serve from now on, or 0. */
  private int closeDurableExtents() {
    return receivedNotificationCount >= relocationNotificationCount
        ? content.extents.closeDurableExtents(durableLength)
        : 0;
  }

  /** Logs again the recorded bytes that the file lacks, which must be in memory. */
  public void relocateBytes() {
    RetainedRange range = buffer.retainRange(content.fileLength, content.recordedLength);
    log.relocateData(instanceId, content.extents, content.fileLength, range.getViews());
    range.release();
    requestNotification();
    relocationNotificationCount = requestedNotificationCount;
  }

  /** Returns the class of the next file write, or null if none is due. */
  @Nullable WorkClass getPendingWork() {
    if (writing || retired || suspended) {
      return null;
    }
    if (getUnloggedBytes() > 0) {
      return roundDownToChunk(urgentEnd) > content.recordedLength
          ? WorkClass.RECOVERY
          : unloggedClass;
    }
    boolean due =
        roundDownToChunk(Math.min(rewriteEnd, buffer.getEnd())) > content.fileLength
            || (rewriteEnd > buffer.getEnd() && canFinalize());
    return due ? WorkClass.REWRITE : null;
  }

  public boolean isSuspended() {
    return suspended;
  }

  void setSuspended(boolean newSuspended) {
    suspended = newSuspended;
    updateState();
  }

  private boolean canFinalize() {
    return replica.isSealed()
        && durableLength == replica.getName().storedLength()
        && receivedNotificationCount == requestedNotificationCount;
  }

  boolean isWriting() {
    return writing;
  }

  boolean isRetired() {
    return retired;
  }

  boolean canMoveFile() {
    return hasFile && !retired && !writing && !replica.isSealed() && replica.isAvailable();
  }

  /** Holds back the file's writes and its deletion until {@link #finishWrite}. */
  void startFileMove() {
    writing = true;
    replica.getPartition().getWriteQueue().remove(this);
  }

  /** Once its file is created, a replica needs a {@link FileMove} to change its volume. */
  public boolean canMove() {
    return !hasFile && !retired;
  }

  void moveTo(VolumePartition target) {
    chargeBytes(0, 0, 0);
    replica.getPartition().getWriteQueue().remove(this);
    replica.moveTo(target);
    updateState();
  }

  /**
   * Reports the replica's bytes to the budgets, and queues its next file write. The partial last
   * chunk is not charged, because no rewrite can free it.
   */
  public void updateState() {
    int chunkEnd = roundDownToChunk(buffer.getEnd());
    int unloggedBytes = chunkEnd > content.recordedLength ? chunkEnd - content.recordedLength : 0;
    chargeBytes(
        chunkEnd - content.fileLength - unloggedBytes,
        suspended ? 0 : unloggedBytes, // They must not hold up the volume's other streams.
        Math.max(0, chunkEnd - buffer.getStart() - unloggedBytes));
    WorkClass workClass = getPendingWork();
    if (workClass != null) {
      replica.getPartition().getWriteQueue().add(this, workClass);
    } else if (retired || suspended) {
      replica.getPartition().getWriteQueue().remove(this);
    }
  }

  private void chargeBytes(int loggedBytes, int unloggedBytes, int cachedBytes) {
    int loggedDelta = loggedBytes - chargedLoggedBytes;
    unfinalized.addBytes(loggedDelta, cachedBytes - chargedCachedBytes);
    replica.getPartition().addUnwrittenBytes(loggedDelta, unloggedBytes - chargedUnloggedBytes);
    chargedLoggedBytes = loggedBytes;
    chargedUnloggedBytes = unloggedBytes;
    chargedCachedBytes = cachedBytes;
  }

  /** Retains the part of a range that is neither in the file nor in memory, if there is one. */
  public @Nullable LogRange retainLoggedRange(int start, int end) {
    return retainLoggedRange(start, end, buffer.getStart());
  }

  /**
   * Includes the cached bytes. Only the periodic scrub omits those of a young replica: they will be
   * deleted or rewritten before its next pass, and reading them would take the disk from the logs.
   */
  @Nullable LogRange retainLoggedRangeForVerification(int start, int end, WorkClass workClass) {
    boolean omitsCachedBytes =
        workClass == WorkClass.SCRUB
            && loop.nanoTime() - creationNanos <= MIN_LOG_SCRUB_AGE.toNanos();
    return retainLoggedRange(
        start, end, Math.max(buffer.getStart(), omitsCachedBytes ? 0 : closeDurableExtents()));
  }

  private @Nullable LogRange retainLoggedRange(int start, int end, int loggedEnd) {
    int from = Math.max(start, content.fileLength);
    int to = Math.min(end, loggedEnd);
    return from < to ? log.retainRange(instanceId, content.extents, from, to) : null;
  }

  /** Requires {@link #getPendingWork}. {@code maxBytes} is a multiple of the chunk size. */
  ReplicaWrite startWrite(int maxBytes, Directory.Mode mode) {
    writing = true;
    hasFile = true;
    int start = content.fileLength;
    int chunkBytes = roundDownToChunk(getUnwrittenBytes());
    boolean last =
        canFinalize()
            && chunkBytes
                <= (mode == Directory.Mode.APPEND ? maxBytes : MAX_BUFFERED_LAST_WRITE_BYTES);
    int end = last ? buffer.getEnd() : start + Math.min(chunkBytes, maxBytes);
    return new ReplicaWrite(
        this,
        retainLoggedRange(start, end),
        buffer.retainRange(start, end),
        last,
        last ? Directory.Mode.APPEND : mode); // The footer is not aligned.
  }

  /** Applies a write whose bytes and directory entry are durable. */
  void applyWrite(int fileLength, int[] pendingChecksums, boolean last) {
    if (retired) {
      return;
    }
    requireAtMost(
        loop,
        fileLength,
        buffer.getEnd(),
        "fileLength=%d exceeds length=%d of replicaId=%d",
        replica.getReplicaId());
    requireAtMost(
        loop,
        content.fileLength,
        fileLength,
        "fileLength=%d would shrink to %d in replicaId=%d",
        replica.getReplicaId());
    if (last) {
      // The log now gives up its copy.
      requireAtMost(
          loop,
          buffer.getEnd(),
          fileLength,
          "length=%d exceeds the final fileLength=%d of replicaId=%d",
          replica.getReplicaId());
      log.getEncoder().finalizeReplica(instanceId);
      retire();
      unfinalized.remove(this);
      replica.markFinalized();
      return;
    }
    int addedCount = (fileLength - content.fileLength) / CHUNK_BYTES;
    int count = pendingChecksums.length;
    log.getEncoder()
        .setFileLength(
            instanceId,
            fileLength,
            Arrays.copyOfRange(pendingChecksums, Math.max(0, count - addedCount), count));
    log.releaseExtents(content.extents, fileLength);
    if (unloggedEnd > buffer.getStart() || unfinalized.isCacheNearlyFull()) {
      // Otherwise the bytes stay, for followers and recovery copies.
      buffer.discardBefore(fileLength);
    }
    content.fileLength = fileLength;
    content.pendingChecksums = pendingChecksums;
    if (fileLength > content.recordedLength) {
      content.recordedLength = fileLength;
      requestNotification();
      recordRequestedBytes();
    }
  }

  /** Ends a write, whether or not it was applied. */
  void finishWrite() {
    writing = false;
    updateState();
  }
}
