package io.chainfs.simulation.invariant;

import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.BlockCommit;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.Frames;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A standby's bytes, also after its promotion, are a prefix of those that the writer has sent. */
public final class StandbyContent implements HistoryListener {
  private final SimulatedCluster cluster;
  private final PipelineTracker pipelines;
  private final Map<Long, ByteBuf> sentBytesByBlockId = new HashMap<>();
  private final Map<Long, Long> checkedLengthsByReplicaId = new HashMap<>();

  public StandbyContent(SimulatedCluster cluster, PipelineTracker pipelines) {
    this.cluster = cluster;
    this.pipelines = pipelines;
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.getType() == FrameType.PACKET) {
      recordPacket(Frames.wrap(frame));
    } else if (frame.isRequest(StorageMethods.READ_BATCH)) {
      scheduleCheck(frame.parseRequest(StorageMethods.READ_BATCH).getStandby());
    } else if (frame.isSuccessfulResponse(StorageMethods.FOLLOW_REPLICA)) {
      scheduleCheck(frame.parseRequest(StorageMethods.FOLLOW_REPLICA).getReplica());
    } else if (frame.isRequest(NamespaceMethods.COMMIT)) {
      BlockCommit commit = frame.parseRequest(NamespaceMethods.COMMIT).getBlock();
      if (commit.getLength() > 0) {
        pipelines.getPipeline(commit.getStamp()).getMembersList().stream()
            .filter(member -> checkedLengthsByReplicaId.containsKey(member.getReplicaId()))
            .forEach(this::scheduleCheck);
      }
    }
  }

  /** The writer sends each byte before a member forwards it. */
  private void recordPacket(ByteBuf packet) {
    int payloadBytes = ChainFrames.getPayloadBytes(packet);
    if (payloadBytes == 0) {
      return;
    }
    ByteBuf sentBytes =
        getSentBytes(pipelines.getPipeline(ChainFrames.getStamp(packet)).getBlockId());
    int knownBytes = sentBytes.writerIndex() - (int) ChainFrames.getOffset(packet);
    if (knownBytes < payloadBytes) {
      sentBytes.writeBytes(
          packet, ChainFrames.getPayloadIndex(packet) + knownBytes, payloadBytes - knownBytes);
    }
  }

  private ByteBuf getSentBytes(long blockId) {
    return sentBytesByBlockId.computeIfAbsent(blockId, unused -> Unpooled.buffer());
  }

  /** The store must not be called from within the handler that sends a frame. */
  private void scheduleCheck(ReplicaLocation standby) {
    checkedLengthsByReplicaId.putIfAbsent(standby.getReplicaId(), 0L);
    cluster.getSimulation().schedule(Duration.ZERO, () -> readNewBytes(standby));
  }

  private void readNewBytes(ReplicaLocation standby) {
    StorageHost host = cluster.getStorageHost(standby);
    long replicaId = standby.getReplicaId();
    long offset = checkedLengthsByReplicaId.get(replicaId);
    Replica replica = host.isReady() ? host.getReplica(replicaId) : null;
    if (replica == null || !replica.isAvailable() || replica.getDurableLength() <= offset) {
      return;
    }
    long endOffset = Math.min(replica.getDurableLength(), offset + Limits.MAX_READ_BYTES);
    checkedLengthsByReplicaId.put(replicaId, endOffset);
    replica
        .read(offset, (int) (endOffset - offset))
        .thenAccept(chunks -> compareChunks(replica, chunks));
  }

  private void compareChunks(Replica replica, Replica.Chunks chunks) {
    ByteBuf expected = getSentBytes(replica.getBlockId());
    int offset = (int) chunks.offset();
    int length = chunks.data().readableBytes();
    boolean matches =
        offset + length <= expected.writerIndex()
            && expected.slice(offset, length).equals(chunks.data());
    chunks.data().release();
    if (!matches) {
      String message =
          "the standby replicaId=%d differs from the sent bytes at offset=%d length=%d"
              .formatted(replica.getReplicaId(), offset, length);
      // The future of the read would swallow the error.
      cluster
          .getSimulation()
          .schedule(
              Duration.ZERO,
              () -> {
                throw new Violation(this, message);
              });
    }
  }
}
