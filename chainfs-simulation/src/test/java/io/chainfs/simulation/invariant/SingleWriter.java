package io.chainfs.simulation.invariant;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FenceReplicaRequest;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.ReaderRecord;
import io.chainfs.simulation.history.WriterRecord;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** P3: a lease ends only for a reason, and its holder has no effect afterward. */
public final class SingleWriter implements HistoryListener {
  private final Simulation simulation;
  private final Duration leaseTimeout;
  private final Map<Long, Long> fenceStampsByReplicaId = new HashMap<>();
  private final Set<String> damagedHosts = new HashSet<>();
  private long lastRestoreNanos = -1;

  public SingleWriter(Simulation simulation, Duration leaseTimeout) {
    this.simulation = simulation;
    this.leaseTimeout = leaseTimeout;
  }

  @Override
  public void onWriterOpened(WriterRecord writer) {
    for (WriterRecord other : writer.getFile().getWriters().values()) {
      if (other.getEpoch() == writer.getEpoch()) {
        throw new Violation(this, writer + " was granted twice");
      }
      WriterRecord earlier = other.getEpoch() < writer.getEpoch() ? other : writer;
      if (!earlier.isCloseRequested() && !mayBeRevoked(earlier)) {
        throw new Violation(this, "a second writer was admitted during " + earlier);
      }
    }
  }

  @Override
  public void onWriterFailed(WriterRecord writer, ChainFsException error) {
    if (error.getCode() == ErrorCode.LEASE_LOST
        && !mayBeRevoked(writer)
        && !writer.getFile().isDeletionRequested()) {
      throw new Violation(this, writer + " was revoked without a reason: " + error.getMessage());
    }
  }

  @Override
  public void onFlushReturned(WriterRecord writer, long requestedLength, long length) {
    if (length > writer.getFile().getMaxFlushableLength(writer)) {
      throw new Violation(
          this, "%s flushed length=%d after its file was deleted".formatted(writer, length));
    }
    for (WriterRecord successor :
        writer.getFile().getWriters().tailMap(writer.getEpoch(), false).values()) {
      if (length > successor.getStartOffset()) {
        throw new Violation(
            this,
            "%s flushed length=%d, but its successor starts at offset=%d"
                .formatted(writer, length, successor.getStartOffset()));
      }
    }
  }

  @Override
  public void onContentRead(ReaderRecord reader, byte[] content) {
    Optional<WriterRecord> writer = reader.findMatchingWriter(content);
    if (writer.isPresent() && writer.get().getEpoch() < reader.latestEpoch()) {
      throw new Violation(this, "a reader saw discarded bytes of " + writer.get());
    }
  }

  /** A fence must survive a restart, after which the node reports its stamps. */
  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isSuccessfulResponse(StorageMethods.FENCE_REPLICA)) {
      FenceReplicaRequest fence = frame.parseRequest(StorageMethods.FENCE_REPLICA);
      fenceStampsByReplicaId.merge(fence.getReplicaId(), fence.getRecoveryStamp(), Math::max);
    } else if (frame.isRequest(StorageMethods.UPDATE_REPLICAS)) {
      // A delayed request may recreate a deleted replica, as an orphan that nothing references.
      frame
          .parseRequest(StorageMethods.UPDATE_REPLICAS)
          .getDeletedReplicaIdsList()
          .forEach(fenceStampsByReplicaId::remove);
    } else if (frame.isRequest(MembershipMethods.REGISTER_NODE)
        && !damagedHosts.contains(frame.getSource())) {
      frame
          .parseRequest(MembershipMethods.REGISTER_NODE)
          .getOpenReplicasList()
          .forEach(this::checkFence);
    }
  }

  @Override
  public void onDiskDamaged(StorageHost host) {
    damagedHosts.add(host.getName());
  }

  @Override
  public void onMetadataRestored() {
    lastRestoreNanos = simulation.nanoTime();
  }

  private void checkFence(ReplicaReport replica) {
    long fenceStamp = fenceStampsByReplicaId.getOrDefault(replica.getReplicaId(), 0L);
    if (replica.getStamp() < fenceStamp) {
      throw new Violation(
          this,
          "replicaId=%d was fenced at stamp=%d and restarted with stamp=%d"
              .formatted(replica.getReplicaId(), fenceStamp, replica.getStamp()));
    }
  }

  private boolean mayBeRevoked(WriterRecord writer) {
    return writer.getFile().wasRecoveryRequestedSince(writer.getRequestNanos())
        || lastRestoreNanos >= writer.getRequestNanos()
        || simulation.nanoTime() - writer.getRequestNanos() >= leaseTimeout.toNanos();
  }
}
