package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event.BlockObserved;
import io.chainfs.bench.chaos.history.Event.ReplicaObserved;
import io.chainfs.bench.chaos.history.HistoryEntry;
import java.util.function.Consumer;

/**
 * P6: a replica with an old stamp neither answers nor is listed again. One that decides a length
 * loses flushed bytes, which violates P1 or P2.
 */
final class StaleReplicaChecker implements PromiseChecker {
  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    if (entry.event() instanceof ReplicaObserved replica) {
      // A sealed replica is final, and valid under every stamp.
      if (!replica.sealed() && replica.replicaStamp() < replica.blockStamp()) {
        violations.accept(
            "%s was served by a stale replica: %s"
                .formatted(model.getCall(replica.callId()), replica));
      }
    } else if (entry.event() instanceof BlockObserved block) {
      PendingCall call = model.getCall(block.callId());
      for (long replicaId : block.replicaIds()) {
        Long removalStamp = call.file().removalStampsByReplicaId.get(replicaId);
        if (removalStamp != null && removalStamp <= block.stamp()) {
          violations.accept(
              "%s lists replicaId=%d, which had left at stamp=%d: %s"
                  .formatted(call, replicaId, removalStamp, block));
        }
      }
    }
  }
}
