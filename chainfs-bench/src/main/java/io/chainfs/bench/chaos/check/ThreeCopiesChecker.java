package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.BlockObserved;
import io.chainfs.bench.chaos.history.Event.NodeResuming;
import io.chainfs.bench.chaos.history.Event.NodeStopped;
import io.chainfs.bench.chaos.history.Event.ReplicaObserved;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.protocol.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * P5: nothing is both written and flushed while fewer than three storage nodes run, and the members
 * of a pipeline are distinct nodes that each hold every flushed byte.
 */
final class ThreeCopiesChecker implements PromiseChecker {
  private final Set<String> stoppedStorageNodes = new HashSet<>();

  private final Map<String, Long> damageTimesByAddress = new HashMap<>();

  /** For each writer, its written length when the current outage started. */
  private final Map<Long, Long> outageLengthsByWriterId = new HashMap<>();

  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    Event event = entry.event();
    if (event instanceof NodeStopped stopped && stopped.role() == NodeRole.STORAGE) {
      stoppedStorageNodes.add(stopped.node());
    } else if (event instanceof NodeResuming resuming) {
      stoppedStorageNodes.remove(resuming.node());
      if (!isOutage(model)) {
        outageLengthsByWriterId.clear();
      }
    } else if (event instanceof WriterProgress progress && isOutage(model)) {
      WriterModel writer = model.getWriter(progress.writerId());
      long outageLength =
          outageLengthsByWriterId.computeIfAbsent(writer.writerId, id -> writer.writtenLength);
      if (progress.flushedLength() > outageLength) {
        violations.accept(
            "%s wrote and flushed [%d, %d) while %s were stopped"
                .formatted(writer, outageLength, progress.flushedLength(), stoppedStorageNodes));
      }
    } else if (event instanceof BlockObserved block && !block.sealed()) {
      if (Set.copyOf(block.addresses()).size() < block.addresses().size()) {
        violations.accept(
            "%s found two members on one node: %s".formatted(model.getCall(block.callId()), block));
      }
    } else if (event instanceof Event.DiskDamaged damaged) {
      damageTimesByAddress.put(damaged.address(), entry.timeMillis());
    } else if (event instanceof ReplicaObserved replica && !mayBeRolledBack(replica, model)) {
      checkMemberLength(model.getCall(replica.callId()), replica, violations);
    }
  }

  private boolean isOutage(HistoryModel model) {
    RunStarted run = model.getRun();
    return !run.externalFaults()
        && run.storageNodeCount() - stoppedStorageNodes.size() < Limits.REPLICA_COUNT;
  }

  /** A member may be short only if its disk lost writes after the file's writer had started. */
  private boolean mayBeRolledBack(ReplicaObserved replica, HistoryModel model) {
    long damageTimeMillis = damageTimesByAddress.getOrDefault(replica.address(), Long.MIN_VALUE);
    return replica.restarted()
        && (model.getRun().externalFaults()
            || model.getCall(replica.callId()).listVisibleWriters().stream()
                .anyMatch(writer -> writer.openCallTimeMillis <= damageTimeMillis));
  }

  private static void checkMemberLength(
      PendingCall call, ReplicaObserved replica, Consumer<String> violations) {
    long flushedBytes =
        Math.min(replica.blockCapacity(), call.durableLength() - replica.blockOffset());
    if (replica.replicaStamp() >= replica.blockStamp() && replica.length() < flushedBytes) {
      violations.accept(
          "%s found a member without the block's flushedBytes=%d: %s"
              .formatted(call, flushedBytes, replica));
    }
  }
}
