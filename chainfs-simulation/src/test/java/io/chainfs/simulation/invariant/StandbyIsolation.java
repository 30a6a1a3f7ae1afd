package io.chainfs.simulation.invariant;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.CopyReplicaRequest;
import io.chainfs.protocol.message.FollowReplicaRequest;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReadBatchRequest;
import io.chainfs.protocol.message.ReadReplicaRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A standby keeps the stamp 0 and has no witness entry until a writer opens it, and nobody reads,
 * asks or counts it until all three members of its pipeline have acked.
 */
public final class StandbyIsolation implements HistoryListener {
  private final SimulatedCluster cluster;
  private final PipelineTracker pipelines;

  private final Set<Long> standbyReplicaIds = new HashSet<>();

  /** Maps each replica that a writer has opened to the stamps under which it did. */
  private final Map<Long, Set<Long>> stampsByReplicaId = new HashMap<>();

  public StandbyIsolation(SimulatedCluster cluster, PipelineTracker pipelines) {
    this.cluster = cluster;
    this.pipelines = pipelines;
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.getType() == FrameType.OPEN_STREAM) {
      recordPipeline(frame, Frames.parseControlMessage(frame, OpenStream.parser()).getPipeline());
    } else if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)) {
      FollowReplicaRequest request = frame.parseRequest(StorageMethods.FOLLOW_REPLICA);
      standbyReplicaIds.add(request.getReplica().getReplicaId());
      checkLocations(frame, request.getSourcesList());
    } else if (frame.isResponse(StorageMethods.FOLLOW_REPLICA)) {
      FollowReplicaRequest request = frame.parseRequest(StorageMethods.FOLLOW_REPLICA);
      if (listStamps(request.getReplica().getReplicaId()).stream()
          .anyMatch(stamp -> stamp <= request.getStamp())) {
        throw new Violation(
            this,
            "the former member replicaId=%d was told to follow stamp=%d"
                .formatted(request.getReplica().getReplicaId(), request.getStamp()));
      }
      checkStandby(frame, request.getReplica());
    } else if (frame.isRequest(StorageMethods.READ_BATCH)) {
      ReadBatchRequest request = frame.parseRequest(StorageMethods.READ_BATCH);
      checkUse(frame, request.getReplicaId());
      checkStandby(frame, request.getStandby());
    } else if (!standbyReplicaIds.isEmpty()) {
      checkOtherFrame(frame);
    }
  }

  private void checkOtherFrame(SimulatedFrame frame) {
    if (frame.isRequest(StorageMethods.READ_REPLICA)) {
      ReadReplicaRequest request = frame.parseRequest(StorageMethods.READ_REPLICA);
      checkSource(frame, request.getReplicaId(), request.getIncludeWithheld());
    } else if (frame.isRequest(StorageMethods.GET_REPLICA_LENGTH)) {
      checkUse(frame, frame.parseRequest(StorageMethods.GET_REPLICA_LENGTH).getReplicaId());
    } else if (frame.isRequest(StorageMethods.FENCE_REPLICA)) {
      checkUse(frame, frame.parseRequest(StorageMethods.FENCE_REPLICA).getReplicaId());
    } else if (frame.isRequest(StorageMethods.COPY_REPLICA)) {
      CopyReplicaRequest request = frame.parseRequest(StorageMethods.COPY_REPLICA);
      checkUse(frame, request.getReplicaId());
      checkLocations(frame, request.getSourcesList());
    } else if (frame.isSuccessfulResponse(NamespaceMethods.LOCATE_BLOCKS)) {
      frame
          .parseResponse(NamespaceMethods.LOCATE_BLOCKS)
          .getBlocksList()
          .forEach(block -> checkLocations(frame, block.getReplicasList()));
    } else if (frame.isRequest(NamespaceMethods.COMMIT)) {
      BlockCommit commit = frame.parseRequest(NamespaceMethods.COMMIT).getBlock();
      if (commit.getLength() > 0) {
        checkLocations(frame, pipelines.getPipeline(commit.getStamp()).getMembersList());
      }
    }
  }

  private void recordPipeline(SimulatedFrame frame, Pipeline pipeline) {
    checkLocations(frame, pipeline.getSourcesList());
    for (ReplicaLocation member : pipeline.getMembersList()) {
      stampsByReplicaId
          .computeIfAbsent(member.getReplicaId(), unused -> new HashSet<>())
          .add(pipeline.getStamp());
    }
  }

  private void checkLocations(SimulatedFrame frame, List<ReplicaLocation> locations) {
    for (ReplicaLocation location : locations) {
      checkSource(frame, location.getReplicaId(), location.getSourceBlockId() != 0);
    }
  }

  /** A recovery after a restore copies from every replica with a stamp, also a pending member. */
  private void checkSource(SimulatedFrame frame, long replicaId, boolean afterRestore) {
    if (!afterRestore || listStamps(replicaId).isEmpty()) {
      checkUse(frame, replicaId);
    }
  }

  private void checkUse(SimulatedFrame frame, long replicaId) {
    if (standbyReplicaIds.contains(replicaId)
        && listStamps(replicaId).stream().noneMatch(pipelines::isAckedByAllMembers)) {
      throw new Violation(this, "%s uses the standby replicaId=%d".formatted(frame, replicaId));
    }
  }

  private void checkStandby(SimulatedFrame frame, ReplicaLocation standby) {
    StorageHost host = cluster.getStorageHost(frame.getSource());
    long replicaId = standby.getReplicaId();
    Replica replica = host.getReplica(replicaId);
    if (replica == null) {
      return;
    }
    Set<Long> stamps = listStamps(replicaId);
    if (stamps.isEmpty() && (replica.getStamp() != 0 || host.hasWitnessEntry(replicaId))) {
      throw new Violation(
          this,
          "the standby replicaId=%d has stamp=%d and witnessEntry=%b"
              .formatted(replicaId, replica.getStamp(), host.hasWitnessEntry(replicaId)));
    }
    // A commit takes longer than a frame of the canceled follower needs to leave its process.
    if (frame.getError().isEmpty() && pipelines.isCommitted(replica.getStamp())) {
      throw new Violation(
          this,
          "the member replicaId=%d follows at stamp=%d".formatted(replicaId, replica.getStamp()));
    }
  }

  private Set<Long> listStamps(long replicaId) {
    return stampsByReplicaId.getOrDefault(replicaId, Set.of());
  }
}
