package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.journal.CorruptDataException;
import io.chainfs.storage.replica.Replica.Chunks;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One verified read from a replica's file and buffer. It captures the replica's state at the start,
 * so later appends and write-back do not affect it.
 */
final class ReplicaRead implements Disk.Task {
  /** Followers read a few buffered bytes at a time, which costs less than a thread handoff. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private final JournaledReplicaStore store;
  private final StoredReplica replica;
  private final ReplicaFileName name;
  private final boolean finalized;
  private final int requestedOffset;
  private final int requestedLength;
  private final int start;
  private final int resultEnd;

  /** Exceeds {@link #resultEnd} if the stored checksum of the last chunk covers more bytes. */
  private final int end;

  private final int fileLength;
  private final int[] pendingChecksums;
  private final RetainedRange buffered;
  private final ByteBuf data;
  private final ByteBuffer dataView;
  private final CompletableFuture<Chunks> result;
  private int[] checksums = ReplicaFile.NO_CHECKSUMS;

  ReplicaRead(StoredReplica replica, int offset, int length, CompletableFuture<Chunks> result) {
    this.replica = replica;
    this.result = result;
    requestedOffset = offset;
    requestedLength = length;
    store = replica.getVolume().getStore();
    name = replica.getName();
    start = ReplicaFile.roundDownToChunk(offset);
    end =
        Math.min(ReplicaFile.countChunks(offset + length) * CHUNK_BYTES, replica.getStoredLength());
    resultEnd = (int) Math.min(end, replica.getDurableLength());
    ReplicaWriter writer = replica.getWriter();
    finalized = writer == null;
    if (writer == null) {
      fileLength = replica.getStoredLength();
      pendingChecksums = ReplicaFile.NO_CHECKSUMS;
      buffered = new RetainedRange(end, List.of());
    } else {
      fileLength = writer.getBuffer().getFileLength();
      pendingChecksums = writer.getBuffer().getPendingChecksums();
      buffered = writer.getBuffer().retainRange(start, end);
    }
    data = store.getAllocator().buffer(end - start, end - start);
    dataView = data.nioBuffer(0, end - start).slice();
  }

  void start() {
    if (start >= fileLength && end - start <= MAX_INLINE_BYTES) {
      finishData();
      store.getLoop().execute(() -> complete(null));
    } else {
      replica.getVolume().getDisk().submit(Disk.Queue.READ, this);
    }
  }

  @Override
  public void run(Directory directory) throws IOException {
    int fileEnd = Math.min(end, fileLength);
    if (fileEnd <= start) {
      finishData();
      return;
    }
    try (DiskFile diskFile = openFile(directory)) {
      ReplicaFile file = new ReplicaFile(diskFile, store.getStorageId(), name);
      file.readData(start, dataView.slice(0, fileEnd - start));
      finishData();
      file.verifyChecksums(start, fileEnd, checksums, fileLength, pendingChecksums);
      if (finalized && resultEnd == name.length()) {
        file.verifyFooter();
      }
    }
  }

  /** Tries the open name first, because finalization may rename the file at any moment. */
  private DiskFile openFile(Directory directory) throws IOException {
    if (finalized) {
      return directory.open(name.toString(), Directory.Mode.READ);
    }
    try {
      return directory.open(name.toOpen().toString(), Directory.Mode.READ);
    } catch (NoSuchFileException renamed) {
      return directory.open(name.toString(), Directory.Mode.READ);
    }
  }

  /** Adds the buffered bytes and computes all checksums. */
  private void finishData() {
    int index = buffered.getStart() - start;
    for (ByteBuffer view : buffered.getViews()) {
      dataView.put(index, view, view.position(), view.remaining());
      index += view.remaining();
    }
    checksums = ReplicaFile.computeChecksums(List.of(dataView));
  }

  @Override
  public void complete(@Nullable IOException error) {
    buffered.release();
    try {
      replica.requirePresent();
    } catch (ChainFsException absent) {
      data.release();
      result.completeExceptionally(absent);
      return;
    }
    if (error != null) {
      data.release();
      handleError(error);
      return;
    }
    int length = resultEnd - start;
    if (resultEnd < end) {
      int lastChunkIndex = ReplicaFile.roundDownToChunk(length);
      checksums[checksums.length - 1] =
          Checksums.compute(data, lastChunkIndex, length - lastChunkIndex);
    }
    if (!result.complete(new Chunks(start, data.writerIndex(length), checksums))) {
      data.release();
    }
  }

  private void handleError(IOException error) {
    if (error instanceof NoSuchFileException && !name.isSealed() && replica.isSealed()) {
      // The file was renamed to a name that this read could not know.
      replica.startRead(requestedOffset, requestedLength, result);
      return;
    }
    ErrorCode code = ErrorCode.OVERLOADED;
    if (!(error instanceof ResourceExhaustedException)) {
      replica.markDamaged(error.toString());
      boolean corrupt = error instanceof CorruptDataException;
      code = corrupt ? ErrorCode.CHECKSUM_MISMATCH : ErrorCode.REPLICA_UNKNOWN;
    }
    result.completeExceptionally(replica.createError(code, "cannot be read: " + error));
  }
}
