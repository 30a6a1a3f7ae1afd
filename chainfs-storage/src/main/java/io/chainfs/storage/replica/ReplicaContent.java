package io.chainfs.storage.replica;

import io.chainfs.storage.cache.ReplicaBuffer;
import io.chainfs.storage.log.ExtentIndex;
import io.chainfs.storage.log.RecordHandler;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;

/**
 * Where the bytes of a replica are until it is finalized: a prefix in its file, the rest in the
 * log, and a suffix in memory. Bytes in neither the file nor the log are always in memory.
 */
public final class ReplicaContent {
  final ExtentIndex extents = new ExtentIndex();
  final ReplicaBuffer buffer;

  /** The durable length of the file, which is a chunk boundary. */
  int fileLength;

  /** See {@link ReplicaFile}. The array is never modified. */
  int[] pendingChecksums = ReplicaFile.NO_CHECKSUMS;

  /** The prefix that the file and the extents cover together. */
  int recordedLength;

  long stamp;

  /** Whether recorded bytes may have been discarded because of damage. */
  boolean truncated;

  ReplicaContent(ByteBufAllocator allocator, long stamp) {
    this.stamp = stamp;
    buffer = new ReplicaBuffer(allocator);
  }

  /** Forgets all bytes that the file lacks. The caller releases the extents' segments first. */
  void truncateToFile() {
    extents.removeFirstExtents(extents.getExtentCount());
    recordedLength = fileLength;
    buffer.reset(fileLength);
  }

  /** Like {@link #truncateToFile}, for bytes that are stored nowhere else on this node. */
  void discardDamagedSuffix() {
    truncated = true;
    truncateToFile();
  }

  Consumer<RecordHandler> captureRecords(ReplicaFileName name) {
    long instanceId = name.instanceId();
    long capturedStamp = stamp;
    int capturedFileLength = fileLength;
    int[] capturedChecksums = pendingChecksums;
    Consumer<RecordHandler> extentWriter = extents.captureRecords(instanceId);
    return records -> {
      boolean demoted = name.replicaId() != name.originalReplicaId();
      records.createReplica(
          instanceId, name.originalReplicaId(), name.blockId(), demoted ? 0 : capturedStamp);
      if (demoted) {
        records.demoteReplica(instanceId, name.replicaId());
        records.setStamp(instanceId, capturedStamp);
      }
      if (capturedFileLength > 0) {
        records.setFileLength(instanceId, capturedFileLength, capturedChecksums);
      }
      extentWriter.accept(records);
      if (name.isSealed()) {
        records.sealReplica(instanceId, name.length(), name.storedLength());
      }
    };
  }

  public ExtentIndex getExtents() {
    return extents;
  }

  public ReplicaBuffer getBuffer() {
    return buffer;
  }

  /** Returns whether some bytes are only in the log. */
  public boolean hasEvictedBytes() {
    return buffer.getStart() > fileLength;
  }

  public boolean hasLoggedBytes() {
    return recordedLength > fileLength;
  }
}
