package io.chainfs.gateway.s3;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** CRC-64/NVME, eight bytes at a time. */
final class Crc64Nvme implements Checksum {
  static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;

  /** Entry {@code 256 * n + b} is the remainder of the byte {@code b} followed by n zero bytes. */
  private static final long[] TABLE = createTable();

  private long remainder = -1;

  @Override
  public void update(int value) {
    remainder = TABLE[(int) (remainder ^ value) & 0xff] ^ (remainder >>> 8);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    update(ByteBuffer.wrap(bytes, offset, length));
  }

  @Override
  public void update(ByteBuffer bytes) {
    long value = remainder;
    ByteBuffer words = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
    int end = words.remaining() & -Long.BYTES;
    for (int index = 0; index < end; index += Long.BYTES) {
      value ^= words.getLong(index);
      long next = 0;
      for (int octet = 0; octet < Long.BYTES; octet++) {
        next ^= TABLE[256 * (7 - octet) + ((int) (value >>> (8 * octet)) & 0xff)];
      }
      value = next;
    }
    remainder = value;
    bytes.position(bytes.position() + end);
    while (bytes.hasRemaining()) {
      update(bytes.get());
    }
  }

  @Override
  public long getValue() {
    return ~remainder;
  }

  @Override
  public void reset() {
    remainder = -1;
  }

  private static long[] createTable() {
    long[] table = new long[256 * Long.BYTES];
    for (int index = 0; index < table.length; index++) {
      long value = index < 256 ? index : table[index - 256];
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        value = (value >>> 1) ^ (REFLECTED_POLYNOMIAL & -(value & 1));
      }
      table[index] = value;
    }
    return table;
  }
}
