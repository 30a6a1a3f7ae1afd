package io.chainfs.storage.volume;

import static io.chainfs.protocol.Checksums.CHUNK_BYTES;

import io.chainfs.storage.disk.CorruptDataException;
import io.chainfs.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Blocking access to a replica file: groups of chunks, each followed by its checksums, and a
 * footer. Until the footer, the file grows by whole pages only, so no durable page is ever
 * rewritten. The checksums of an incomplete group are <i>pending</i>: the journal and the caller
 * hold them.
 */
public final class ReplicaFile {
  public static final int[] NO_CHECKSUMS = {};

  private static final int GROUP_CHUNK_COUNT = CHUNK_BYTES / Integer.BYTES;
  private static final int GROUP_BYTES = GROUP_CHUNK_COUNT * CHUNK_BYTES;
  private static final int FORMAT_VERSION = 1;
  private static final int FOOTER_MAGIC = 0x43465352; // "CFSR"
  private static final int FOOTER_BYTES = 48;

  private final DiskFile file;
  private final long storageId;
  private final ReplicaFileName name;

  public ReplicaFile(DiskFile file, long storageId, ReplicaFileName name) {
    this.file = file;
    this.storageId = storageId;
    this.name = name;
  }

  public static int roundDownToChunk(int offset) {
    return offset & -CHUNK_BYTES;
  }

  public static int countChunks(int length) {
    return (length + CHUNK_BYTES - 1) / CHUNK_BYTES;
  }

  public static int countPendingChecksums(int fileLength) {
    return countChunks(fileLength % GROUP_BYTES);
  }

  /** Returns the file position of a block offset. */
  public static long getPosition(int offset) {
    return offset + (long) (offset / GROUP_BYTES) * CHUNK_BYTES;
  }

  /** Returns the CRC32C of each chunk of the concatenated buffers, without consuming them. */
  public static int[] computeChecksums(List<ByteBuffer> buffers) {
    int[] checksums = new int[countChunks(buffers.stream().mapToInt(ByteBuffer::remaining).sum())];
    CRC32C checksum = new CRC32C();
    int offset = 0;
    for (ByteBuffer buffer : buffers) {
      ByteBuffer view = buffer.duplicate();
      while (view.position() < buffer.limit()) {
        int length = Math.min(buffer.limit() - view.position(), CHUNK_BYTES - offset % CHUNK_BYTES);
        checksum.update(view.limit(view.position() + length));
        checksums[offset / CHUNK_BYTES] = (int) checksum.getValue();
        offset += length;
        if (offset % CHUNK_BYTES == 0) {
          checksum.reset();
        }
      }
    }
    return checksums;
  }

  /** Returns the last {@code count} elements of the concatenation of two arrays. */
  public static int[] concatenateChecksums(int[] first, int[] second, int count) {
    int[] all = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, all, first.length, second.length);
    return Arrays.copyOfRange(all, all.length - count, all.length);
  }

  /**
   * Writes data at the chunk boundary {@code start}, and returns the new pending checksums.
   *
   * @param lostChunks the indexes of the chunks in {@code data} that get a wrong checksum, so that
   *     no read returns them
   * @param last completes the file. Otherwise {@code data} must end at a chunk boundary.
   */
  public int[] append(
      int start, int[] pendingChecksums, List<ByteBuffer> data, BitSet lostChunks, boolean last)
      throws IOException {
    int[] added = computeChecksums(data);
    lostChunks.stream().forEach(index -> added[index] = ~added[index]);
    int[] pending =
        concatenateChecksums(pendingChecksums, added, pendingChecksums.length + added.length);
    List<ByteBuffer> sources = new ArrayList<>();
    int offset = start;
    for (ByteBuffer buffer : data) {
      for (int index = buffer.position(); index < buffer.limit(); ) {
        int length = Math.min(buffer.limit() - index, GROUP_BYTES - offset % GROUP_BYTES);
        sources.add(buffer.slice(index, length));
        index += length;
        offset += length;
        if (offset % GROUP_BYTES == 0) {
          sources.add(encodeChecksums(offset - GROUP_BYTES, pending, GROUP_CHUNK_COUNT));
          pending = Arrays.copyOfRange(pending, GROUP_CHUNK_COUNT, pending.length);
        }
      }
    }
    if (last) {
      sources.add(encodeChecksums(offset - offset % GROUP_BYTES, pending, pending.length));
      sources.add(encodeFooter());
    }
    file.write(getPosition(start), sources.toArray(ByteBuffer[]::new));
    return pending;
  }

  /** Returns whether the page cache holds the data between two block offsets. */
  public boolean isCached(int start, int end) throws IOException {
    return file.isCached(getPosition(start), getPosition(end - 1) + 1 - getPosition(start));
  }

  /** Reads {@code destination.capacity()} bytes from block offset {@code start}. */
  public void readData(int start, ByteBuffer destination) throws IOException {
    int end = start + destination.capacity();
    for (int offset = start; offset < end; offset = getGroupEnd(offset)) {
      int length = Math.min(end, getGroupEnd(offset)) - offset;
      file.read(getPosition(offset), destination.slice(offset - start, length));
    }
  }

  /**
   * Compares the checksums of the chunks from {@code start} to {@code end} with the stored ones.
   *
   * @param fileLength the number of data bytes in the file
   * @param pendingChecksums empty if the file is complete
   */
  public void verifyChecksums(
      int start, int end, int[] actual, int fileLength, int[] pendingChecksums) throws IOException {
    for (int offset = start; offset < end; offset = getGroupEnd(offset)) {
      int groupStart = offset - offset % GROUP_BYTES;
      int groupLength = Math.min(GROUP_BYTES, fileLength - groupStart);
      int firstIndex = (offset - groupStart) / CHUNK_BYTES;
      int count = countChunks(Math.min(end, getGroupEnd(offset)) - offset);
      boolean pending = groupLength < GROUP_BYTES && pendingChecksums.length > 0;
      ByteBuffer stored = ByteBuffer.allocate(Integer.BYTES * count);
      if (!pending) {
        file.read(
            getPosition(groupStart) + groupLength + (long) Integer.BYTES * firstIndex, stored);
      }
      for (int index = 0; index < count; index++) {
        int chunkOffset = offset + index * CHUNK_BYTES;
        int expected =
            pending
                ? pendingChecksums[firstIndex + index]
                : stored.getInt(Integer.BYTES * index) ^ getChecksumMask(chunkOffset);
        if (actual[(chunkOffset - start) / CHUNK_BYTES] != expected) {
          throw new CorruptDataException("checksum mismatch at offset=" + chunkOffset);
        }
      }
    }
  }

  public void verifyFooter() throws IOException {
    int storedLength = name.storedLength();
    long checksumBytes = (long) Integer.BYTES * countPendingChecksums(storedLength);
    ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES);
    file.read(getPosition(storedLength) + checksumBytes, footer);
    if (!footer.flip().equals(encodeFooter())) {
      throw new CorruptDataException("footer does not match fileName=" + name);
    }
  }

  private static int getGroupEnd(int offset) {
    return offset - offset % GROUP_BYTES + GROUP_BYTES;
  }

  private ByteBuffer encodeChecksums(int groupStart, int[] checksums, int count) {
    ByteBuffer encoded = ByteBuffer.allocate(Integer.BYTES * count);
    for (int index = 0; index < count; index++) {
      encoded.putInt(checksums[index] ^ getChecksumMask(groupStart + index * CHUNK_BYTES));
    }
    return encoded.flip();
  }

  /** Makes a chunk of another file or offset fail verification, even with its own checksum. */
  private int getChecksumMask(int chunkOffset) {
    return Long.hashCode(storageId ^ name.instanceId()) + chunkOffset;
  }

  private ByteBuffer encodeFooter() {
    ByteBuffer footer = ByteBuffer.allocate(FOOTER_BYTES);
    footer.putLong(storageId).putLong(name.replicaId()).putLong(name.blockId());
    footer.putLong(name.instanceId()).putInt(name.length()).putInt(name.storedLength());
    return footer.putInt(FORMAT_VERSION).putInt(FOOTER_MAGIC).flip();
  }
}
