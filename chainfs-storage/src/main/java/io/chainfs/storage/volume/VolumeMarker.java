package io.chainfs.storage.volume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.Checksums;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.FormatVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * The file that assigns a data directory to a node. It has two identical, checksummed pages.
 *
 * @param sequence a durable sequence number of the journal. The journal records it in turn, so the
 *     rollback of either side is detectable.
 * @param formatRaised see {@link FormatVersion#RAISING_FEATURE_LEVEL}
 */
public record VolumeMarker(
    long storageId,
    long volumeId,
    long sequence,
    long witnessedLogIndex,
    String clusterId,
    boolean formatRaised) {
  public static final String NAME = "volume";

  private static final String TEMPORARY_NAME = NAME + ".new";
  private static final int FORMAT_VERSION = 1;
  private static final int RAISED_FORMAT_VERSION = 2;
  private static final int MAGIC = 0x43465356; // "CFSV"
  private static final int CHECKSUM_INDEX = Disk.PAGE_BYTES - Integer.BYTES;

  /** Returns null if the file is absent or has no intact page. */
  public static @Nullable VolumeMarker read(Directory directory) throws IOException {
    try (DiskFile file = directory.open(NAME, Directory.Mode.READ)) {
      for (long position = 0; position <= Disk.PAGE_BYTES; position += Disk.PAGE_BYTES) {
        ByteBuf page = Unpooled.wrappedBuffer(new byte[Disk.PAGE_BYTES]);
        file.read(position, page.nioBuffer());
        if (page.readInt() == MAGIC
            && page.getInt(CHECKSUM_INDEX) == Checksums.compute(page, 0, CHECKSUM_INDEX)) {
          int version = page.readInt();
          FormatVersion.requireSupported(version, RAISED_FORMAT_VERSION, NAME);
          return new VolumeMarker(
              page.readLong(),
              page.readLong(),
              page.readLong(),
              page.readLong(),
              page.readSlice(page.readUnsignedShort()).toString(UTF_8),
              version == RAISED_FORMAT_VERSION);
        }
      }
      return null;
    } catch (NoSuchFileException | EOFException absent) {
      return null;
    }
  }

  VolumeMarker withVolumeId(long newVolumeId) {
    return new VolumeMarker(
        storageId, newVolumeId, sequence, witnessedLogIndex, clusterId, formatRaised);
  }

  /** Atomically and durably replaces the file, and returns this marker. */
  public VolumeMarker write(Directory directory) throws IOException {
    byte[] clusterIdBytes = clusterId.getBytes(UTF_8);
    ByteBuf page = Unpooled.wrappedBuffer(new byte[Disk.PAGE_BYTES]).clear();
    page.writeInt(MAGIC).writeInt(formatRaised ? RAISED_FORMAT_VERSION : FORMAT_VERSION);
    page.writeLong(storageId).writeLong(volumeId);
    page.writeLong(sequence).writeLong(witnessedLogIndex);
    page.writeShort(clusterIdBytes.length).writeBytes(clusterIdBytes);
    page.writerIndex(CHECKSUM_INDEX).writeInt(Checksums.compute(page, 0, CHECKSUM_INDEX));
    try (DiskFile file = directory.open(TEMPORARY_NAME, Directory.Mode.WRITE)) {
      file.write(0, page.nioBuffer(), page.nioBuffer());
      file.sync();
    }
    directory.rename(TEMPORARY_NAME, NAME);
    directory.sync();
    return this;
  }
}
