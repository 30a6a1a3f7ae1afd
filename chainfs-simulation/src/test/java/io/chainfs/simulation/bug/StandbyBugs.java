package io.chainfs.simulation.bug;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.ReadBatchRequest;
import io.chainfs.protocol.message.ReplicaLength;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.UpdateReplicasRequest;
import io.chainfs.simulation.cluster.ClusterOptions;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.store.ReplicaStore;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Ways to misuse a standby, which lags behind the flushed length. */
abstract class StandbyBugs implements PlantedBug {
  private final Map<Long, ReadBatchRequest> lastBatchesByBlockId = new HashMap<>();
  private final Map<Long, Long> blockIdsByReplicaId = new HashMap<>();

  @Override
  public final void interceptFrame(SimulatedFrame frame) {
    if (frame.isRequest(StorageMethods.READ_BATCH)) {
      ReadBatchRequest request = frame.parseRequest(StorageMethods.READ_BATCH);
      lastBatchesByBlockId.put(request.getBlockId(), request);
      blockIdsByReplicaId.put(request.getReplicaId(), request.getBlockId());
    }
    applyBug(frame);
  }

  abstract void applyBug(SimulatedFrame frame);

  /** A batch names the standby, and starts at its length. */
  Optional<ReadBatchRequest> findLastBatch(long blockId) {
    return Optional.ofNullable(lastBatchesByBlockId.get(blockId));
  }

  Optional<ReadBatchRequest> findLastBatchOfMember(long replicaId) {
    return findLastBatch(blockIdsByReplicaId.getOrDefault(replicaId, 0L));
  }

  boolean isStandby(long replicaId) {
    return lastBatchesByBlockId.values().stream()
        .anyMatch(batch -> batch.getStandby().getReplicaId() == replicaId);
  }

  /** The locations of an open block include its standby. */
  static final class ListedForReaders extends StandbyBugs {
    @Override
    void applyBug(SimulatedFrame frame) {
      if (frame.isSuccessfulResponse(NamespaceMethods.LOCATE_BLOCKS)) {
        var response = frame.parseResponse(NamespaceMethods.LOCATE_BLOCKS).toBuilder();
        for (LocatedBlock.Builder block : response.getBlocksBuilderList()) {
          findLastBatch(block.getBlockId())
              .ifPresent(batch -> block.addReplicas(0, batch.getStandby()));
        }
        frame.replaceMessage(response.build());
      }
    }
  }

  /** A reader gets the standby's length. */
  static final class AskedByReaders extends StandbyBugs {
    @Override
    void applyBug(SimulatedFrame frame) {
      if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)) {
        findLastBatch(frame.parseRequest(StorageMethods.GET_REPLICA_LENGTH).getBlockId())
            .ifPresent(
                batch ->
                    replaceLength(
                        frame, frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH), batch));
      }
    }
  }

  /** A lease recovery gets the standby's length. */
  static final class AskedByLeaseRecovery extends StandbyBugs {
    @Override
    void applyBug(SimulatedFrame frame) {
      if (frame.isSuccessfulResponse(StorageMethods.FENCE_REPLICA)) {
        FenceReplicaRequest request = frame.parseRequest(StorageMethods.FENCE_REPLICA);
        findLastBatchOfMember(request.getReplicaId())
            .filter(batch -> batch.getOffset() >= request.getCommittedLength())
            .ifPresent(
                batch ->
                    replaceLength(frame, frame.parseResponse(StorageMethods.FENCE_REPLICA), batch));
      }
    }
  }

  /** A promoted standby counts as it is: its predecessor in the chain acks in its place. */
  static final class CountedWithoutAck extends StandbyBugs {
    private final Map<Long, String> standbyHostsByStamp = new HashMap<>();

    @Override
    void applyBug(SimulatedFrame frame) {
      if (frame.getType() == FrameType.OPEN_STREAM) {
        OpenStream request = Frames.parseControlMessage(frame, OpenStream.parser());
        Pipeline pipeline = request.getPipeline();
        ReplicaLocation member = pipeline.getMembers(request.getMemberIndex());
        if (isStandby(member.getReplicaId()) && !pipeline.getSourcesList().contains(member)) {
          standbyHostsByStamp.put(pipeline.getStamp(), frame.getDestination());
          frame.drop();
          Frames.forgeAck(frame, pipeline.getStamp(), request.getStartLength());
        }
      } else if (frame.getType() == FrameType.PACKET
          && frame
              .getDestination()
              .equals(standbyHostsByStamp.get(ChainFrames.getStamp(Frames.wrap(frame))))) {
        Frames.forgeAck(frame);
      }
    }
  }

  /** A standby appends each batch twice, as after a duplicated response. */
  static final class BatchAppendedTwice implements PlantedBug {
    @Override
    public void configureCluster(ClusterOptions options) {
      decorateStandbys(
          options,
          replica ->
              Decorators.overrideMethod(
                  Replica.class,
                  replica,
                  "append",
                  arguments -> {
                    for (int count = replica.getStamp() == 0 ? 2 : 1; count > 0; count--) {
                      replica.append(
                          (ByteBuf) arguments[0],
                          (int) arguments[1],
                          (int) arguments[2],
                          (boolean) arguments[3]);
                    }
                    return null;
                  }));
    }
  }

  /** Following gives the standby a stamp. */
  static final class FollowingRaisesStamp implements PlantedBug {
    @Override
    public void configureCluster(ClusterOptions options) {
      decorateStandbys(
          options,
          replica ->
              Decorators.overrideMethod(
                  Replica.class,
                  replica,
                  "evictDurableBytes",
                  arguments -> {
                    replica.adoptStamp(replica.getStamp() + 1);
                    return null;
                  }));
    }
  }

  /** A demoted member keeps its stamp under the new ID. */
  static final class DemotionKeepsStamp implements PlantedBug {
    private final Set<Long> demotedReplicaIds = new HashSet<>();

    @Override
    public void interceptFrame(SimulatedFrame frame) {
      if (frame.isRequest(StorageMethods.FOLLOW_REPLICA)) {
        demotedReplicaIds.add(
            frame.parseRequest(StorageMethods.FOLLOW_REPLICA).getDemotedReplicaId());
      }
    }

    @Override
    public void configureCluster(ClusterOptions options) {
      options.setStoreDecorator(
          store ->
              Decorators.overrideMethod(
                  ReplicaStore.class,
                  store,
                  "getReplica",
                  arguments -> decorateMember(store.getReplica((long) arguments[0]))));
    }

    private Replica decorateMember(Replica replica) {
      if (replica == null || !demotedReplicaIds.contains(replica.getReplicaId())) {
        return replica;
      }
      return Decorators.overrideMethod(
          Replica.class,
          replica,
          "demote",
          arguments -> {
            long stamp = replica.getStamp();
            replica.demote((long) arguments[0]);
            replica.adoptStamp(stamp);
            return null;
          });
    }
  }

  /** A dropped standby is not deleted. */
  static final class NeverDeleted extends StandbyBugs {
    @Override
    void applyBug(SimulatedFrame frame) {
      if (frame.isRequest(StorageMethods.UPDATE_REPLICAS)) {
        UpdateReplicasRequest request = frame.parseRequest(StorageMethods.UPDATE_REPLICAS);
        frame.replaceMessage(
            request.toBuilder()
                .clearDeletedReplicaIds()
                .addAllDeletedReplicaIds(
                    request.getDeletedReplicaIdsList().stream()
                        .filter(replicaId -> !isStandby(replicaId))
                        .toList())
                .build());
      }
    }
  }

  private static void replaceLength(
      SimulatedFrame frame, ReplicaLength answer, ReadBatchRequest batch) {
    if (!answer.getSealed() && !answer.getLost()) {
      frame.replaceMessage(
          answer.toBuilder().setLength(batch.getOffset()).setReplicated(true).build());
    }
  }

  /** Decorates each replica that is created with the stamp 0, for the caller that creates it. */
  private static void decorateStandbys(ClusterOptions options, UnaryOperator<Replica> decorator) {
    options.setStoreDecorator(
        store ->
            Decorators.overrideMethod(
                ReplicaStore.class,
                store,
                "createReplica",
                arguments -> {
                  long stamp = (long) arguments[2];
                  Replica replica =
                      store.createReplica((long) arguments[0], (long) arguments[1], stamp);
                  return stamp == 0 ? decorator.apply(replica) : replica;
                }));
  }
}
