package io.chainfs.metadata.leader.admin;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.protocol.message.AllocatePipelineRequest;
import io.chainfs.protocol.message.PipelineRecoveryInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each pipeline recovery, timed from the writer's first allocation to its commit. */
public final class PipelineRecoveryLog {
  private record Start(
      long timeMillis, long ackedLength, long oldStamp, String suspectAddress, String cause) {}

  private static final Logger logger = LoggerFactory.getLogger(PipelineRecoveryLog.class);
  private static final int RETAINED_RECOVERY_COUNT = 50;
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
  private static final int MAX_CAUSE_LENGTH = 300;
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(10);

  private static final Duration LOG_DELAY = Duration.ofMillis(50);

  private final LeaderRuntime runtime;
  private final Map<Long, Start> startsByBlockId = new HashMap<>();
  private final Deque<PipelineRecoveryInfo> recentRecoveries = new ArrayDeque<>();

  public PipelineRecoveryLog(LeaderRuntime runtime) {
    this.runtime = runtime;
    runtime.schedulePeriodic(
        CLEANUP_INTERVAL,
        () ->
            startsByBlockId
                .keySet()
                .removeIf(blockId -> runtime.getView().getBlock(blockId) == null));
  }

  /**
   * An allocation with a cause starts a recovery, unless the block has been in one since its last
   * ack.
   */
  public void recordAllocation(BlockRecord block, AllocatePipelineRequest request) {
    String cause = request.getCause();
    Start previous = startsByBlockId.get(block.getBlockId());
    if (cause.isEmpty()
        || (previous != null && previous.ackedLength() == request.getAckedLength())) {
      return;
    }
    startsByBlockId.put(
        block.getBlockId(),
        new Start(
            runtime.getTimeMillis(),
            request.getAckedLength(),
            block.getStamp() == 0 ? block.getPendingStamp() : block.getStamp(),
            findSuspectAddress(block, request),
            replaceControlCharacters(
                cause.substring(0, Math.min(cause.length(), MAX_CAUSE_LENGTH)))));
  }

  /** Takes a block whose pipeline was committed or that was sealed. */
  public void recordCommit(BlockRecord block) {
    Start start = startsByBlockId.remove(block.getBlockId());
    long newStamp = Math.max(block.getStamp(), block.getContinuationStamp());
    if (start == null || newStamp <= start.oldStamp()) {
      return;
    }
    long durationMillis = runtime.getTimeMillis() - start.timeMillis();
    // The writers of this log entry wait for their responses.
    runtime.schedule(LOG_DELAY, () -> logRecovery(block, start, newStamp, durationMillis));
    runtime.countEvent(LeaderEvent.PIPELINE_RECOVERED);
  }

  private void logRecovery(BlockRecord block, Start start, long newStamp, long durationMillis) {
    String path =
        Objects.requireNonNullElse(runtime.getView().getPath(block.getFileId()), "(deleted)");
    logger.info(
        "Recovered the pipeline of blockId={} path={}: oldStamp={} newStamp={} suspect={} durationMillis={} cause={}",
        block.getBlockId(),
        replaceControlCharacters(path),
        start.oldStamp(),
        newStamp,
        start.suspectAddress(),
        durationMillis,
        start.cause());
    recentRecoveries.addFirst(
        PipelineRecoveryInfo.newBuilder()
            .setTimeMillis(runtime.getContext().getEventLoop().currentTimeMillis())
            .setPath(path)
            .setBlockId(block.getBlockId())
            .setSuspectAddress(start.suspectAddress())
            .setCause(start.cause())
            .setDurationMillis(durationMillis)
            .build());
    if (recentRecoveries.size() > RETAINED_RECOVERY_COUNT) {
      recentRecoveries.removeLast();
    }
  }

  /** Takes a block whose writer lost its lease, so that its recovery never finishes. */
  public void discardRecovery(BlockRecord block) {
    startsByBlockId.remove(block.getBlockId());
  }

  /** Returns the latest recoveries, newest first. */
  List<PipelineRecoveryInfo> listRecentRecoveries() {
    return List.copyOf(recentRecoveries);
  }

  /** Returns the most recently suspected member of the block. */
  private String findSuspectAddress(BlockRecord block, AllocatePipelineRequest request) {
    List<Long> suspectIds = request.getSuspectStorageIdsList();
    return block.getReplicasList().stream()
        .filter(replica -> suspectIds.contains(replica.getStorageId()))
        .max(Comparator.comparingInt(replica -> suspectIds.lastIndexOf(replica.getStorageId())))
        .map(replica -> runtime.getView().getLocation(replica).getAddress())
        .orElse("none");
  }

  private static String replaceControlCharacters(String text) {
    return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
  }
}
