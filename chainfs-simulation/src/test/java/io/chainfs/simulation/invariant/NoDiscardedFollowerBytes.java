package io.chainfs.simulation.invariant;

import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.WriterRecord;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.SimulatedFrame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every byte that a follower has received stays in the file, flushed or not. */
public final class NoDiscardedFollowerBytes implements HistoryListener {
  private final Map<FileRecord, List<byte[]>> contentsByFile = new LinkedHashMap<>();
  private final Set<StorageHost> damagedHosts = new HashSet<>();
  private final Set<Long> sealedBlockIds = new HashSet<>();
  private final SimulatedCluster cluster;

  public NoDiscardedFollowerBytes(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onDiskDamaged(StorageHost host) {
    damagedHosts.add(host);
  }

  @Override
  public void onFrameSent(SimulatedFrame frame) {
    if (frame.isSuccessfulResponse(StorageMethods.GET_REPLICA_LENGTH)
        && frame.parseResponse(StorageMethods.GET_REPLICA_LENGTH).getSealed()) {
      sealedBlockIds.add(frame.parseRequest(StorageMethods.GET_REPLICA_LENGTH).getBlockId());
    }
  }

  /** Few runs lose the only holder of a byte, so this checks what any recovery could discard. */
  @Override
  public void onBlockFollowed(LocatedBlock block, long length) {
    if (sealedBlockIds.contains(block.getBlockId())) {
      return; // The length is final, and the reader's list of members may be outdated.
    }
    for (StorageHost host : cluster.getStorageHosts()) {
      for (ReplicaLocation member : block.getReplicasList()) {
        Replica replica = host.getMountedReplica(member.getReplicaId());
        if (replica != null
            && !replica.isSealed()
            && !damagedHosts.contains(host)
            && replica.getDurableLength() < length) {
          throw new Violation(
              this,
              "a follower got length=%d of blockId=%d, but replicaId=%d has durableLength=%d"
                  .formatted(
                      length,
                      block.getBlockId(),
                      member.getReplicaId(),
                      replica.getDurableLength()));
        }
      }
    }
  }

  @Override
  public void onContentFollowed(FileRecord file, byte[] content) {
    contentsByFile.computeIfAbsent(file, key -> new ArrayList<>()).add(content);
  }

  @Override
  public void onFinalLength(FileRecord file, long length) {
    WriterRecord lastWriter = file.getWriters().lastEntry().getValue();
    for (byte[] content : contentsByFile.getOrDefault(file, List.of())) {
      long survivingLength = Math.min(length, lastWriter.countMatchingBytes(content));
      if (survivingLength < content.length) {
        throw new Violation(
            this,
            "a follower of %s received length=%d, of which only survivingLength=%d remains"
                .formatted(file, content.length, survivingLength));
      }
    }
  }
}
