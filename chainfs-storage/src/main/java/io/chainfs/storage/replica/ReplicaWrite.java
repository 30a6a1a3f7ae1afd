package io.chainfs.storage.replica;

import io.chainfs.protocol.Checksums;
import io.chainfs.storage.cache.RetainedRange;
import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.log.LogRange;
import io.chainfs.storage.volume.ReplicaFile;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One append to a replica file and its sync. The last one also gives the file its sealed name. */
final class ReplicaWrite {
  private final ReplicaWriter writer;
  private final ReplicaFileName name;
  private final int start;
  private final @Nullable LogRange logged;
  private final RetainedRange buffered;
  private final boolean last;
  private final Directory.Mode mode;
  private int[] pendingChecksums;

  /** Concerns this replica alone, whereas an exception of {@link #run} fails the volume. */
  private @Nullable IOException replicaError;

  /** The indexes of this write's chunks whose log records are damaged. */
  private final BitSet lostChunks = new BitSet();

  private boolean written;

  /** The bytes are those of {@code logged}, followed by those of {@code buffered}. */
  ReplicaWrite(
      ReplicaWriter writer,
      @Nullable LogRange logged,
      RetainedRange buffered,
      boolean last,
      Directory.Mode mode) {
    this.writer = writer;
    this.logged = logged;
    this.buffered = buffered;
    this.last = last;
    this.mode = mode;
    name = writer.getReplica().getName();
    start = writer.getContent().fileLength;
    pendingChecksums = writer.getContent().pendingChecksums;
  }

  int getLength() {
    return (logged == null ? 0 : logged.getLength()) + buffered.getLength();
  }

  /** Counts each extent too, so that reading the log is not mistaken for a slow data disk. */
  int countOperations() {
    return 1 + (logged == null ? 0 : logged.getExtentCount());
  }

  /** Runs on an I/O thread. */
  void run(Volume volume, Directory directory, long storageId) throws IOException {
    List<ByteBuffer> data = new ArrayList<>();
    if (logged != null) {
      data.add(ByteBuffer.allocate(logged.getLength()));
      try {
        readLoggedBytes(logged, data.get(0));
      } catch (IOException error) {
        replicaError = error;
        return;
      }
    }
    try {
      requireWrittenPrefix(directory);
    } catch (NoSuchFileException | EOFException error) {
      replicaError = error;
      return;
    }
    data.addAll(buffered.getViews());
    String openName = name.toOpen().toString();
    if (start == 0) {
      volume.createFileIfInodesRemain(directory, openName);
    }
    try (DiskFile file = directory.open(openName, mode)) {
      pendingChecksums =
          new ReplicaFile(file, storageId, name)
              .append(start, pendingChecksums, data, lostChunks, last);
      file.sync();
    }
    if (last) {
      directory.rename(openName, name.toString());
    }
    written = true;
  }

  /** The file gets the intact chunks of a damaged range, because a repair may need them. */
  private void readLoggedBytes(LogRange range, ByteBuffer destination) throws IOException {
    try {
      range.readBytes(destination, Directory.Mode.READ);
    } catch (CorruptDataException | EOFException damage) {
      range.readIntactBytes(destination).stream()
          .forEach(index -> lostChunks.set(index / Checksums.CHUNK_BYTES));
    }
  }

  /** Opening for a write would replace a missing file with an empty one, which proves damage. */
  private void requireWrittenPrefix(Directory directory) throws IOException {
    if (start == 0) {
      return;
    }
    try (DiskFile file = openExistingFile(directory)) {
      if (file.getSize() < ReplicaFile.getPosition(start)) {
        throw new EOFException("its file is shorter than fileLength=" + start);
      }
    }
  }

  private DiskFile openExistingFile(Directory directory) throws IOException {
    String openName = name.toOpen().toString();
    try {
      return directory.open(openName, Directory.Mode.READ);
    } catch (NoSuchFileException absent) {
      if (!name.isSealed()) {
        throw absent;
      }
      // An earlier attempt may have failed after its rename.
      directory.rename(name.toString(), openName);
      return directory.open(openName, Directory.Mode.READ);
    }
  }

  boolean needsDirectorySync() {
    return written && (last || start == 0);
  }

  /**
   * Runs on the event loop.
   *
   * @param synced false if a file or directory sync of the task has failed
   */
  void complete(boolean synced) {
    buffered.release();
    if (logged != null) {
      logged.release();
    }
    if (!lostChunks.isEmpty()) {
      writer
          .getReplica()
          .markDamaged(
              "the log record of offset=%d is corrupt"
                  .formatted(start + lostChunks.nextSetBit(0) * Checksums.CHUNK_BYTES));
    }
    if (written && synced) {
      writer.applyWrite(start + getLength(), pendingChecksums, last);
    } else if (replicaError != null) {
      writer.getReplica().onCompactionError(replicaError);
    }
    writer.finishWrite();
  }
}
