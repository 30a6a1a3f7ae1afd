package io.chainfs.metadata.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable store key. Its byte order matches the order of its components. */
public final class Key implements Comparable<Key> {
  private final byte[] bytes;

  public Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Appends a byte count and that many big-endian bytes, which preserves unsigned order. */
  public Key append(long value) {
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
    byte[] result = Arrays.copyOf(bytes, bytes.length + 1 + byteCount);
    result[bytes.length] = (byte) byteCount;
    for (int index = 0; index < byteCount; index++) {
      result[result.length - 1 - index] = (byte) (value >>> (index * Byte.SIZE));
    }
    return new Key(result);
  }

  /** Appends UTF-8 text without a terminator. */
  public Key append(String text) {
    return appendBytes(text.getBytes(UTF_8));
  }

  /** Returns the least key above this one. */
  public Key getSuccessor() {
    return appendBytes(new byte[] {0});
  }

  /** Returns a key above all extensions of this one: no component starts with 0xff. */
  public Key getPrefixEnd() {
    return appendBytes(new byte[] {(byte) 0xff});
  }

  /** Decodes the number that follows {@code prefix}. */
  public long getLongAfter(Key prefix) {
    int start = prefix.bytes.length;
    long value = 0;
    for (int index = 1; index <= bytes[start]; index++) {
      value = (value << Byte.SIZE) | Byte.toUnsignedLong(bytes[start + index]);
    }
    return value;
  }

  /** Decodes the text that follows {@code prefix}. */
  public String getTextAfter(Key prefix) {
    return new String(bytes, prefix.bytes.length, bytes.length - prefix.bytes.length, UTF_8);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  /** The multiplier exceeds 256, because with 31 sequential IDs collide. */
  @Override
  public int hashCode() {
    int hash = 0;
    for (byte value : bytes) {
      hash = hash * 16_777_619 + value;
    }
    return hash;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }

  private Key appendBytes(byte[] suffix) {
    byte[] result = Arrays.copyOf(bytes, bytes.length + suffix.length);
    System.arraycopy(suffix, 0, result, bytes.length, suffix.length);
    return new Key(result);
  }
}
