package io.chainfs.storage.disk;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of one file, in the page cache and on the device. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  private byte[] cached = new byte[0];
  private byte[] durable = new byte[0];
  private final BitSet dirtySectors = new BitSet();
  private int size;
  private int durableSize;

  /** Set only for the files that a test creates. */
  int getSize() {
    return size;
  }

  void read(long position, ByteBuffer destination) throws EOFException {
    if (position + destination.remaining() > size) {
      throw new EOFException("read at position=%d exceeds size=%d".formatted(position, size));
    }
    destination.put(cached, (int) position, destination.remaining());
  }

  void write(int position, ByteBuffer source) {
    int end = position + source.remaining();
    int endSector = (end + SECTOR_BYTES - 1) / SECTOR_BYTES;
    if (end > cached.length) {
      cached = Arrays.copyOf(cached, Math.max(endSector * SECTOR_BYTES, 2 * cached.length));
      durable = Arrays.copyOf(durable, cached.length);
    }
    source.get(cached, position, end - position);
    dirtySectors.set(position / SECTOR_BYTES, endSector);
    size = Math.max(size, end);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(cached, size);
  }

  void sync() {
    dirtySectors.stream().forEach(sector -> copySector(cached, durable, sector));
    dirtySectors.clear();
    durableSize = size;
  }

  /** Marks dirty sectors clean without writing them, as Linux does after a failed sync. */
  void dropDirtySectors(boolean evict) {
    if (evict) {
      dirtySectors.stream().forEach(sector -> copySector(durable, cached, sector));
    }
    dirtySectors.clear();
  }

  /** Writes none, all or some of the dirty sectors. In the last case, others become garbage. */
  void writePartially(RandomGenerator random) {
    int outcome = dirtySectors.isEmpty() ? 0 : random.nextInt(4);
    if (outcome == 1) {
      sync();
    } else if (outcome > 1) {
      durableSize = random.nextBoolean() ? size : random.nextInt(durableSize, size + 1);
      for (int sector : dirtySectors.stream().toArray()) {
        if (random.nextBoolean()) {
          copySector(cached, durable, sector);
        } else if (random.nextInt(4) == 0) {
          int start = sector * SECTOR_BYTES;
          Arrays.fill(durable, start, start + SECTOR_BYTES, (byte) random.nextInt());
        }
      }
    }
  }

  void dropCache() {
    Arrays.fill(durable, durableSize, durable.length, (byte) 0);
    System.arraycopy(durable, 0, cached, 0, durable.length);
    dirtySectors.clear();
    size = durableSize;
  }

  void flipBit(int position, int bitIndex) {
    cached[position] ^= (byte) (1 << bitIndex);
    durable[position] ^= (byte) (1 << bitIndex);
  }

  void truncate(int newSize) {
    size = Math.min(size, newSize);
    durableSize = Math.min(durableSize, size);
    Arrays.fill(cached, size, cached.length, (byte) 0);
    Arrays.fill(durable, size, durable.length, (byte) 0);
  }

  SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.write(0, ByteBuffer.wrap(cached, 0, size));
    copy.sync();
    return copy;
  }

  private static void copySector(byte[] source, byte[] target, int sector) {
    System.arraycopy(source, sector * SECTOR_BYTES, target, sector * SECTOR_BYTES, SECTOR_BYTES);
  }
}
