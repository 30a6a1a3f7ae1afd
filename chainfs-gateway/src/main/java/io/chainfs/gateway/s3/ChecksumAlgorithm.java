package io.chainfs.gateway.s3;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** The checksums that a client may send with a body. Their values are big-endian. */
enum ChecksumAlgorithm {
  CRC32(4, 0xedb88320L),
  CRC32C(4, 0x82f63b78L),
  CRC64NVME(8, Crc64Nvme.REFLECTED_POLYNOMIAL),
  MD5(16, 0),
  SHA1(20, 0),
  SHA256(32, 0),
  SHA512(64, 0);

  static final String HEADER_PREFIX = "x-amz-checksum-";

  private final int byteCount;

  /** Reflected; 0 if the algorithm is no CRC. */
  private final long polynomial;

  ChecksumAlgorithm(int byteCount, long polynomial) {
    this.byteCount = byteCount;
    this.polynomial = polynomial;
  }

  static ChecksumAlgorithm parseName(String name) throws S3Exception {
    return findByHeader(HEADER_PREFIX + name.toLowerCase(Locale.ROOT))
        .orElseThrow(
            () ->
                S3Error.NOT_IMPLEMENTED.createException(
                    "the checksum algorithm " + name + " is not supported"));
  }

  static Optional<ChecksumAlgorithm> findByHeader(String headerName) {
    return Stream.of(values())
        .filter(algorithm -> algorithm.getHeaderName().equals(headerName))
        .findFirst();
  }

  String getHeaderName() {
    return HEADER_PREFIX + name().toLowerCase(Locale.ROOT);
  }

  String getElementName() {
    return "Checksum" + name();
  }

  boolean isCrc() {
    return polynomial != 0;
  }

  byte[] decodeValue(String base64, S3Error error) throws S3Exception {
    try {
      byte[] value = Base64.getDecoder().decode(base64);
      if (value.length == byteCount) {
        return value;
      }
    } catch (IllegalArgumentException e) {
      // The message below covers this case too.
    }
    throw error.createException(
        "the %s checksum '%s' is not %d bytes in Base64".formatted(this, base64, byteCount));
  }

  MessageDigest createDigest() {
    try {
      return switch (this) {
        case CRC32 -> new CrcDigest(new java.util.zip.CRC32());
        case CRC32C -> new CrcDigest(new java.util.zip.CRC32C());
        case CRC64NVME -> new CrcDigest(new Crc64Nvme());
        case MD5, SHA1, SHA256, SHA512 -> MessageDigest.getInstance(name().replace("SHA", "SHA-"));
      };
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the CRC of the concatenation of two contents. */
  byte[] combineCrcs(byte[] first, byte[] second, long secondLength) {
    long shifted = new BigInteger(1, first).longValue();
    // In the reflected form, the highest bit is x^0. This is x^8, which appends one zero byte.
    long factor = 1L << (Byte.SIZE * byteCount - 1 - Byte.SIZE);
    for (long length = secondLength; length > 0; length >>= 1) {
      shifted = (length & 1) == 0 ? shifted : multiplyPolynomials(shifted, factor);
      factor = multiplyPolynomials(factor, factor);
    }
    return encodeCrc(shifted ^ new BigInteger(1, second).longValue());
  }

  private long multiplyPolynomials(long first, long second) {
    long product = 0;
    long term = second;
    for (int bit = Byte.SIZE * byteCount - 1; bit >= 0; bit--) {
      product ^= term & -((first >>> bit) & 1);
      term = (term >>> 1) ^ (polynomial & -(term & 1));
    }
    return product;
  }

  private byte[] encodeCrc(long crc) {
    return Arrays.copyOfRange(
        ByteBuffer.allocate(Long.BYTES).putLong(crc).array(), Long.BYTES - byteCount, Long.BYTES);
  }

  private final class CrcDigest extends MessageDigest {
    private final Checksum crc;

    CrcDigest(Checksum crc) {
      super(name());
      this.crc = crc;
    }

    @Override
    protected void engineUpdate(byte value) {
      crc.update(value);
    }

    @Override
    protected void engineUpdate(byte[] bytes, int offset, int length) {
      crc.update(bytes, offset, length);
    }

    @Override
    protected void engineUpdate(ByteBuffer bytes) {
      crc.update(bytes);
    }

    @Override
    protected byte[] engineDigest() {
      byte[] value = encodeCrc(crc.getValue());
      crc.reset();
      return value;
    }

    @Override
    protected void engineReset() {
      crc.reset();
    }
  }
}
