package io.chainfs.storage.replica;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Checksums;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.storage.cache.RetainedRange;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.log.LogRange;
import io.chainfs.storage.replica.Replica.Chunks;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.WorkClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One verified read from a replica's file, the log and memory. It captures the replica's state at
 * the start, so later appends and compaction do not affect it.
 */
public final class ReplicaRead implements Disk.Task {
  public record Request(
      int offset, int length, WorkClass workClass, CompletableFuture<Chunks> result) {}

  private final long storageId;
  private final StoredReplica replica;
  private final ReplicaFileName name;
  private final VolumePartition partition;
  private final boolean finalized;
  private final Request request;
  private final int start;
  private final int resultEnd;

  /** Exceeds {@link #resultEnd} if the stored checksum of the last chunk covers more bytes. */
  private final int end;

  private final int fileLength;

  /** The end of the bytes that come from the file. */
  private final int fileEnd;

  private final @Nullable LogRange logged;
  private final int[] pendingChecksums;
  private final RetainedRange buffered;
  private final ByteBufAllocator allocator;
  private final CompletableFuture<Chunks> result;
  private ByteBuf data = Unpooled.EMPTY_BUFFER;
  private Directory.Mode mode;
  private int[] checksums = ReplicaFile.NO_CHECKSUMS;

  ReplicaRead(StoredReplica replica, Request request, ByteBufAllocator allocator, long storageId) {
    this.replica = replica;
    this.request = request;
    this.storageId = storageId;
    result = request.result;
    name = replica.getName();
    partition = replica.getPartition();
    // The page cache would hide damage on the device from the scrubber.
    mode = request.workClass.verifiesDevice() ? Directory.Mode.READ_UNCACHED : Directory.Mode.READ;
    start = ReplicaFile.roundDownToChunk(request.offset);
    end =
        Math.min(
            ReplicaFile.countChunks(request.offset + request.length) * CHUNK_BYTES,
            replica.getStoredLength());
    resultEnd = (int) Math.min(end, replica.getDurableLength());
    ReplicaWriter writer = replica.getWriter();
    finalized = writer == null;
    if (writer == null) {
      fileLength = replica.getStoredLength();
      fileEnd = end;
      logged = null;
      pendingChecksums = ReplicaFile.NO_CHECKSUMS;
      buffered = new RetainedRange(end);
    } else {
      ReplicaContent content = writer.getContent();
      fileLength = content.fileLength;
      int firstCachedChunk = ReplicaFile.countChunks(content.buffer.getStart()) * CHUNK_BYTES;
      // The scrubber verifies the file even where memory has its bytes.
      fileEnd =
          Math.min(
              Math.min(end, fileLength),
              request.workClass.verifiesDevice() ? end : firstCachedChunk);
      logged =
          request.workClass.verifiesDevice()
              ? writer.retainLoggedRangeForVerification(start, end, request.workClass)
              : writer.retainLoggedRange(start, end);
      pendingChecksums = content.pendingChecksums;
      buffered = content.buffer.retainRange(Math.max(start, fileEnd), end);
    }
    this.allocator = allocator;
  }

  /** Applies to a finalized replica. */
  void bypassPageCache() {
    mode = Directory.Mode.READ_UNCACHED;
  }

  /**
   * Returns a task that performs this read of a finalized replica if the page cache has its bytes,
   * and otherwise calls {@code missHandler} on the event loop.
   */
  Disk.Task createCachedAttempt(Runnable missHandler) {
    return new Disk.Task() {
      private boolean cached;

      @Override
      public void run(Directory directory) throws IOException {
        try (DiskFile diskFile = openFile(directory)) {
          ReplicaFile file = new ReplicaFile(diskFile, storageId, name);
          cached = file.isCached(start, fileEnd);
          if (cached) {
            readFile(file, allocateData());
          }
        }
      }

      @Override
      public void complete(@Nullable IOException error) {
        if (cached || error != null) {
          ReplicaRead.this.complete(error);
        } else {
          missHandler.run();
        }
      }
    };
  }

  boolean needsFile() {
    return fileEnd > start;
  }

  boolean needsDisk() {
    return needsFile() || logged != null;
  }

  boolean isFinished() {
    return result.isDone();
  }

  @Override
  public void run(Directory directory) throws IOException {
    ByteBuffer dataView = allocateData();
    if (logged != null) {
      logged.readBytes(dataView.slice(logged.getStart() - start, logged.getLength()), mode);
    }
    if (!needsFile()) {
      finishData(dataView);
      return;
    }
    try (DiskFile diskFile = openFile(directory)) {
      readFile(new ReplicaFile(diskFile, storageId, name), dataView);
    }
  }

  private void readFile(ReplicaFile file, ByteBuffer dataView) throws IOException {
    file.readData(start, dataView.slice(0, fileEnd - start));
    finishData(dataView);
    file.verifyChecksums(start, fileEnd, checksums, fileLength, pendingChecksums);
    if (finalized && resultEnd == name.length()) {
      file.verifyFooter();
    }
  }

  /** Tries the open name first, because finalization may rename the file at any moment. */
  private DiskFile openFile(Directory directory) throws IOException {
    if (finalized) {
      return directory.open(name.toString(), mode);
    }
    try {
      return directory.open(name.toOpen().toString(), mode);
    } catch (NoSuchFileException renamed) {
      return directory.open(name.toString(), mode);
    }
  }

  /** Replaces {@link #run} if the read needs neither the file nor the log. */
  void readFromMemory() {
    finishData(allocateData());
  }

  /** Not in the constructor, because new memory for a large read would stall the event loop. */
  private ByteBuffer allocateData() {
    data = allocator.buffer(end - start, end - start);
    return data.nioBuffer(0, end - start).slice();
  }

  /** Adds the buffered bytes and computes all checksums. */
  private void finishData(ByteBuffer dataView) {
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
    if (logged != null) {
      logged.release();
    }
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

  /** Fails the request. The buffers stay retained until {@link #complete}. */
  void handleError(IOException error) {
    if (error instanceof NoSuchFileException
        && ((!name.isSealed() && replica.isSealed()) || replica.getPartition() != partition)) {
      // The file has a name or a volume that this read could not know.
      replica.startRead(request.offset, request.length, request.workClass, result);
      return;
    }
    ErrorCode code = ErrorCode.OVERLOADED;
    if (StoredReplica.provesDamage(error)) {
      replica.markDamaged(error.toString());
      code = ErrorCode.CHECKSUM_MISMATCH;
    } else if (!(error instanceof ResourceExhaustedException)) {
      replica.setFileMissing(error instanceof NoSuchFileException);
      replica.markUnavailable(error.toString());
      code = ErrorCode.DISK_FAILED;
    }
    result.completeExceptionally(replica.createError(code, "cannot be read: " + error));
  }
}
