package io.chainfs.simulation;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Counts the steps in the life of standbys, and the seeds that reach each. */
final class StandbyCounter implements HistoryListener {
  static final String FOLLOWED = "standby: followed";
  static final String PROMOTED = "standby: promoted";
  static final String DEMOTED = "standby: took over a member's bytes";
  static final String PROMOTED_AFTER_DEMOTION = "standby: promoted after a demotion";

  private final Coverage coverage;
  private final Set<String> reachedEvents = new HashSet<>();
  private final Set<Long> followingReplicaIds = new HashSet<>();
  private final Set<Long> demotedReplicaIds = new HashSet<>();
  private final Map<Long, Long> promotedReplicaIdsByStamp = new HashMap<>();

  StandbyCounter(Coverage coverage) {
    this.coverage = coverage;
  }

  static String getSeedEvent(String event) {
    return event + " (seeds)";
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isSuccessfulResponse(StorageMethods.FOLLOW_REPLICA)) {
      FollowReplicaRequest request = frame.parseRequest(StorageMethods.FOLLOW_REPLICA);
      long replicaId = request.getReplica().getReplicaId();
      boolean hasBytes = frame.parseResponse(StorageMethods.FOLLOW_REPLICA).getDurableLength() > 0;
      countIf(followingReplicaIds.add(replicaId), FOLLOWED);
      countIf(
          hasBytes && request.getDemotedReplicaId() != 0 && demotedReplicaIds.add(replicaId),
          DEMOTED);
    } else if (frame.getType() == FrameType.OPEN_STREAM) {
      Pipeline pipeline = Frames.parseControlMessage(frame, OpenStream.parser()).getPipeline();
      pipeline.getMembersList().stream()
          .filter(member -> !pipeline.getSourcesList().contains(member))
          .map(ReplicaLocation::getReplicaId)
          .filter(followingReplicaIds::contains)
          .forEach(replicaId -> promotedReplicaIdsByStamp.put(pipeline.getStamp(), replicaId));
    } else if (frame.isSuccessfulResponse(NamespaceMethods.COMMIT)) {
      Long replicaId =
          promotedReplicaIdsByStamp.remove(
              frame.parseRequest(NamespaceMethods.COMMIT).getBlock().getStamp());
      countIf(replicaId != null, PROMOTED);
      countIf(demotedReplicaIds.contains(replicaId), PROMOTED_AFTER_DEMOTION);
    }
  }

  private void countIf(boolean reached, String event) {
    if (reached) {
      coverage.count(event);
      coverage.add(getSeedEvent(event), reachedEvents.add(event) ? 1 : 0);
    }
  }
}
