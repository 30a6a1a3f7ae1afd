package io.chainfs.client.internal.write;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open blocks of one file, on the event loop. It adds blocks ahead of the data, derives the
 * file's durable length, seals blocks in order and closes the file.
 */
final class BlockSequence {
  /** The application's side of the file. */
  interface Listener {
    /** No flush may return while {@code changingChain}, because a member may be lost. */
    void onDurabilityChanged(long durableLength, boolean changingChain);
  }

  /** A commit outlasts any outage. {@link #checkProgress} limits the waits that depend on it. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofDays(365);

  private final WriteContext context;
  private final WriterHandle handle;
  private final String path;
  private final long blockSize;
  private final WriteDemand demand = new WriteDemand();
  private final BlockPlanner planner;
  private final WriteBuffer buffer;
  private final Listener listener;
  private final List<BlockWriter> openBlocks = new ArrayList<>();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private @Nullable Pipeline initialPipeline;

  /** Initially an empty range before the writer's first block. */
  private BlockRange lastRange;

  private long durableLength;
  private boolean changingChain;
  private boolean closeRequested;
  private boolean releasingLease;
  private boolean advancing;
  private boolean advanceRequested;
  private int pendingCommitCount;
  private long lastCheckedLength = -1;
  private long stallStartNanos;
  private volatile long maxStreamAckOffset;
  private volatile boolean suspending;
  private volatile boolean keepingLease;
  private volatile @Nullable Long modificationTimeMillis;

  BlockSequence(
      WriteContext context, OpenWriterResponse file, WriteBuffer buffer, Listener listener) {
    this.context = context;
    this.buffer = buffer;
    this.listener = listener;
    handle = file.getHandle();
    blockSize = file.getFile().getBlockSize();
    initialPipeline = file.hasPipeline() ? file.getPipeline() : null;
    path = file.getFile().getPath();
    durableLength = file.getFile().getSealedLength();
    lastRange = new BlockRange(file.getNextBlockIndex() - 1, durableLength, 0);
    demand.sendLength = durableLength;
    planner = new BlockPlanner(demand);
  }

  /** Makes the close a suspension. Thread-safe. */
  void markSuspending() {
    suspending = true;
  }

  /** Thread-safe. */
  void markKeepingLease() {
    keepingLease = true;
  }

  /** Thread-safe. */
  void setModificationTimeMillis(long timeMillis) {
    modificationTimeMillis = timeMillis;
  }

  /** Completes when the file is closed or the writer has failed. */
  CompletableFuture<Long> getResult() {
    return result;
  }

  WriterHandle getHandle() {
    return handle;
  }

  WriteDemand getDemand() {
    return demand;
  }

  WriteBuffer getBuffer() {
    return buffer;
  }

  void reportRecovery(RecoveryReport recovery) {
    context.statistics().recordRecovery(recovery);
    // Formatting follows the completion of the waiting flushes.
    context.loop().execute(() -> context.statistics().logRecovery(path, recovery));
  }

  /** Takes every step that the current state allows. Each event ends with a call to this. */
  void advance() {
    advanceRequested = true;
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      while (advanceRequested && !releasingLease && !result.isDone()) {
        advanceRequested = false;
        advanceBlocks();
      }
    } catch (RuntimeException e) {
      fail(ChainFsException.from(e));
    } finally {
      advancing = false;
    }
  }

  /** Sends a commit, which also closes the file if it seals the last block. */
  CompletableFuture<Empty> commitBlock(
      BlockCommit commit, long blockOffset, boolean confirmMembers) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder().setBlock(commit).setConfirmMembers(confirmMembers);
    boolean last =
        commit.getSeal() && demand.closing && blockOffset + commit.getLength() == demand.sendLength;
    return last ? closeFile(request) : sendCommit(request);
  }

  /**
   * The first ack of a byte is progress even before its pipeline's commit, because resending a
   * window over a slow link can take longer than the write timeout.
   */
  void recordStreamAck(long fileOffset) {
    if (fileOffset > maxStreamAckOffset) {
      maxStreamAckOffset = fileOffset;
      stallStartNanos = context.loop().nanoTime();
    }
  }

  /** Thread-safe. */
  long getMaxStreamAckOffset() {
    return maxStreamAckOffset;
  }

  /** Called about once a second. */
  void checkProgress() {
    planner.onTick();
    openBlocks.forEach(BlockWriter::markDelayed);
    advance();
    long nowNanos = context.loop().nanoTime();
    // Members need not ack bytes for which no sync was requested.
    boolean waiting = demand.closing || demand.flushPending || durableLength < demand.syncLength;
    if (!waiting || durableLength != lastCheckedLength) {
      lastCheckedLength = waiting ? durableLength : -1;
      stallStartNanos = nowNanos;
      return;
    }
    ChainFsException cause =
        openBlocks.stream()
            .flatMap(block -> Stream.ofNullable(block.getLastError()))
            .findFirst()
            .orElseGet(
                () ->
                    new ChainFsException(
                        ErrorCode.TIMEOUT,
                        pendingCommitCount > 0
                            ? "the metadata service does not answer a commit"
                            : "the cluster does not respond"));
    Duration stall = Duration.ofNanos(nowNanos - stallStartNanos);
    if (stall.compareTo(context.options().writeTimeout()) >= 0) {
      fail(
          new ChainFsException(
              cause.getCode(),
              "the write made no progress for %d s at durableLength=%d: %s"
                  .formatted(stall.toSeconds(), durableLength, cause.getMessage()),
              cause));
    }
  }

  void onLeaseLost() {
    // The writer's own close also ends the lease, and that call's result decides.
    if (!closeRequested) {
      fail(
          new ChainFsException(
              ErrorCode.LEASE_LOST,
              "the lease of fileId="
                  + handle.getFileId()
                  + " was recovered, or the file was deleted"));
    }
  }

  void fail(ChainFsException cause) {
    openBlocks.forEach(BlockWriter::abort);
    if (cause.getCode() != ErrorCode.QUOTA_EXCEEDED || releasingLease) {
      result.completeExceptionally(cause);
      return;
    }
    // A quota ends the writer only after all allocated blocks are sealed, so the file can be
    // closed.
    releasingLease = true;
    closeRequested = true;
    sendCommit(CommitRequest.newBuilder().setCloseFile(true).setFileLength(durableLength))
        .whenComplete((response, error) -> result.completeExceptionally(cause));
  }

  private void advanceBlocks() {
    while (!openBlocks.isEmpty() && openBlocks.get(0).isSealed()) {
      publishDurableLength();
      openBlocks.remove(0);
    }
    if (demand.closing) {
      dropEmptyBlocks();
    }
    for (int index = 0; index < openBlocks.size(); index++) {
      openBlocks.get(index).advance(index == 0);
    }
    addBlockIfNeeded();
    publishDurableLength();
    if (demand.closing && openBlocks.isEmpty() && !closeRequested && !result.isDone()) {
      closeFile(CommitRequest.newBuilder())
          .exceptionally(
              error -> {
                fail(ChainFsException.from(error));
                return Empty.getDefaultInstance();
              });
    }
  }

  /** The file is durable up to the first block that is not acked to its capacity. */
  private void publishDurableLength() {
    long length = durableLength;
    boolean changing = false;
    for (int index = 0; index < openBlocks.size(); index++) {
      BlockWriter block = openBlocks.get(index);
      length = block.getRange().getFileOffset() + block.getAckedLength();
      changing |= block.isChangingChain();
      if (block.getAckedLength() < block.getRange().getCapacity()) {
        break;
      }
    }
    if ((length > durableLength || changing != changingChain) && !result.isDone()) {
      durableLength = Math.max(durableLength, length);
      changingChain = changing;
      listener.onDurabilityChanged(durableLength, changing);
    }
  }

  private void addBlockIfNeeded() {
    int count = openBlocks.size();
    // Metadata accepts new blocks only in order, and a quota may lower the capacity of each.
    boolean needed =
        count == 0
            ? demand.sendLength > lastRange.getEndOffset()
            : count < Limits.MAX_OPEN_BLOCKS_PER_FILE
                && openBlocks.get(count - 1).isAllocated()
                && planner.isNextBlockDue(lastRange);
    if (needed && !releasingLease && !result.isDone()) {
      lastRange = lastRange.createNextRange(blockSize);
      openBlocks.add(new BlockWriter(context, this, lastRange, initialPipeline));
      initialPipeline = null;
      advanceRequested = true;
    }
  }

  private void dropEmptyBlocks() {
    while (!openBlocks.isEmpty()
        && openBlocks.get(openBlocks.size() - 1).getRange().getFileOffset() >= demand.sendLength) {
      openBlocks.remove(openBlocks.size() - 1).abort();
    }
  }

  private CompletableFuture<Empty> closeFile(CommitRequest.Builder request) {
    closeRequested = true;
    long length = demand.sendLength;
    Optional.ofNullable(modificationTimeMillis).ifPresent(request::setModificationTimeMillis);
    return sendCommit(request.setCloseFile(true).setKeepLease(keepingLease).setFileLength(length))
        .whenComplete(
            (response, error) -> {
              closeRequested = error == null;
              if (closeRequested) {
                // Deferred, so that the last block first counts its acks and seals its replicas.
                context.loop().execute(() -> result.complete(length));
              }
            });
  }

  private CompletableFuture<Empty> sendCommit(CommitRequest.Builder request) {
    pendingCommitCount++;
    request.setSuspend(request.getCloseFile() && suspending);
    return context
        .metadata()
        .mutate(
            NamespaceMethods.COMMIT,
            call -> request.setCall(call).setHandle(handle).build(),
            request.getCloseFile() ? context.options().writeTimeout() : COMMIT_TIMEOUT,
            result::isDone)
        .whenComplete((response, error) -> pendingCommitCount--);
  }
}
