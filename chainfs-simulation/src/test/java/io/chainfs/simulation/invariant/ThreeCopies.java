package io.chainfs.simulation.invariant;

import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.WriterRecord;
import io.chainfs.simulation.invariant.PipelineTracker.ObservedPipeline;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P5: a flush returns only after three hosts have synced and acked its bytes under a committed
 * pipeline.
 */
public final class ThreeCopies implements HistoryListener {
  private final SimulatedCluster cluster;
  private final PipelineTracker pipelines;
  private final Map<WriterRecord, BlockStart> lastVerifiedBlocks = new HashMap<>();

  private record BlockStart(int blockIndex, long fileOffset) {}

  public ThreeCopies(SimulatedCluster cluster, PipelineTracker pipelines) {
    this.cluster = cluster;
    this.pipelines = pipelines;
  }

  @Override
  public void onFlushReturned(WriterRecord writer, long requestedLength, long length) {
    BlockStart block =
        lastVerifiedBlocks.getOrDefault(
            writer, new BlockStart(writer.getFirstBlockIndex(), writer.getStartOffset()));
    while (block.fileOffset() < length) {
      long blockId = pipelines.findBlockId(writer.getHandle(), block.blockIndex());
      if (blockId == 0) {
        throw new Violation(
            this,
            "%s flushed blockIndex=%d without a commit".formatted(writer, block.blockIndex()));
      }
      long capacity = pipelines.listCommittedPipelines(blockId).get(0).pipeline.getCapacity();
      checkBlock(writer, blockId, Math.min(capacity, length - block.fileOffset()));
      lastVerifiedBlocks.put(writer, block);
      block = new BlockStart(block.blockIndex() + 1, block.fileOffset() + capacity);
    }
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    Frames.listAcks(frame).forEach(ack -> checkAck(frame, ack));
  }

  private void checkAck(SimulatedFrame frame, Frames.Ack ack) {
    StorageHost host = cluster.getStorageHost(frame.getSource());
    for (ReplicaLocation member : pipelines.getPipeline(ack.stamp()).getMembersList()) {
      Replica replica = host.getReplica(member.getReplicaId());
      if (replica != null && !replica.isSealed() && replica.getDurableLength() < ack.length()) {
        throw new Violation(
            this,
            "replicaId=%d acked length=%d at durableLength=%d"
                .formatted(member.getReplicaId(), ack.length(), replica.getDurableLength()));
      }
    }
  }

  private void checkBlock(WriterRecord writer, long blockId, long length) {
    List<ObservedPipeline> committed = pipelines.listCommittedPipelines(blockId);
    for (ObservedPipeline pipeline : committed) {
      Collection<Long> ackedLengths = pipeline.ackedLengthsByHost.values();
      if (ackedLengths.size() == Limits.REPLICA_COUNT && Collections.min(ackedLengths) >= length) {
        return;
      }
    }
    throw new Violation(
        this,
        "%s flushed length=%d of blockId=%d with committed pipelines %s"
            .formatted(writer, length, blockId, committed));
  }
}
