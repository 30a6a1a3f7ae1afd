package io.chainfs.simulation.invariant;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.CommitRequest;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.protocol.message.Pipeline;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reconstructs from the wire which pipelines were opened, acked and committed. */
public final class PipelineTracker implements HistoryListener {
  /** One attempt to run a chain. */
  static final class ObservedPipeline {
    final Pipeline pipeline;
    final Map<String, Long> ackedLengthsByHost = new TreeMap<>();

    /** When the metadata service first confirmed the commit. */
    long commitNanos = Long.MAX_VALUE;

    ObservedPipeline(Pipeline pipeline) {
      this.pipeline = pipeline;
    }

    boolean hasMember(long replicaId) {
      return pipeline.getMembersList().stream()
          .anyMatch(member -> member.getReplicaId() == replicaId);
    }

    @Override
    public String toString() {
      return "stamp=" + pipeline.getStamp() + " ackedLengths=" + ackedLengthsByHost;
    }
  }

  private record BlockKey(WriterHandle handle, int blockIndex) {}

  private final Map<Long, ObservedPipeline> pipelinesByStamp = new HashMap<>();
  private final Map<BlockKey, Long> blockIds = new HashMap<>();
  private final Map<Long, List<ObservedPipeline>> committedPipelinesByBlockId = new HashMap<>();
  private final Simulation simulation;

  public PipelineTracker(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.getType() == FrameType.ACK) {
      for (Frames.Ack ack : Frames.listAcks(frame)) {
        pipelinesByStamp
            .get(ack.stamp())
            .ackedLengthsByHost
            .merge(frame.getSource(), ack.length(), Math::max);
      }
    } else if (frame.getType() == FrameType.OPEN_STREAM) {
      Pipeline pipeline = Frames.parseControlMessage(frame, OpenStream.parser()).getPipeline();
      pipelinesByStamp.putIfAbsent(pipeline.getStamp(), new ObservedPipeline(pipeline));
    } else if (frame.isSuccessfulResponse(NamespaceMethods.COMMIT)) {
      recordCommit(frame.parseRequest(NamespaceMethods.COMMIT));
    }
  }

  Pipeline getPipeline(long stamp) {
    return pipelinesByStamp.get(stamp).pipeline;
  }

  boolean isAckedByAllMembers(long stamp) {
    return pipelinesByStamp.get(stamp).ackedLengthsByHost.values().stream()
            .filter(length -> length >= 0)
            .count()
        == Limits.REPLICA_COUNT;
  }

  boolean isCommitted(long stamp) {
    ObservedPipeline observed = pipelinesByStamp.get(stamp);
    return observed != null && observed.commitNanos != Long.MAX_VALUE;
  }

  List<ObservedPipeline> listCommittedPipelines(long blockId) {
    return committedPipelinesByBlockId.getOrDefault(blockId, List.of());
  }

  /** Returns the ID of the writer's committed block with this index, or 0. */
  long findBlockId(WriterHandle handle, int blockIndex) {
    return blockIds.getOrDefault(new BlockKey(handle, blockIndex), 0L);
  }

  private void recordCommit(CommitRequest commit) {
    ObservedPipeline observed = pipelinesByStamp.get(commit.getBlock().getStamp());
    if (commit.hasBlock() && observed.commitNanos == Long.MAX_VALUE) {
      observed.commitNanos = simulation.nanoTime();
      long blockId = observed.pipeline.getBlockId();
      blockIds.put(new BlockKey(commit.getHandle(), commit.getBlock().getBlockIndex()), blockId);
      committedPipelinesByBlockId.computeIfAbsent(blockId, key -> new ArrayList<>()).add(observed);
    }
  }
}
