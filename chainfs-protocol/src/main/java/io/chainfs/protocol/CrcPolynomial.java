package io.chainfs.protocol;

import java.util.stream.IntStream;

/** Arithmetic on CRC values. Here the highest bit of an int is the coefficient of x^0. */
public final class CrcPolynomial {
  public static final CrcPolynomial CRC32C = new CrcPolynomial(0x82F63B78);
  public static final CrcPolynomial CRC32 = new CrcPolynomial(0xEDB88320);

  private final int polynomial;

  /** Element n is the factor by which 2^n appended bytes multiply a checksum. */
  private final int[] shiftFactors;

  private CrcPolynomial(int polynomial) {
    this.polynomial = polynomial;
    shiftFactors =
        IntStream.iterate(Integer.MIN_VALUE >>> Byte.SIZE, factor -> multiply(factor, factor))
            .limit(Long.SIZE)
            .toArray();
  }

  /** Returns the checksum of the concatenation of two byte sequences, given their checksums. */
  public int concatenate(int firstChecksum, int secondChecksum, long secondLength) {
    int shifted = firstChecksum;
    for (long bits = secondLength; bits != 0; bits &= bits - 1) {
      shifted = multiply(shifted, shiftFactors[Long.numberOfTrailingZeros(bits)]);
    }
    return shifted ^ secondChecksum;
  }

  private int multiply(int left, int right) {
    int product = 0;
    int term = right;
    for (int coefficients = left; coefficients != 0; coefficients <<= 1) {
      product ^= term & (coefficients >> 31);
      term = (term >>> 1) ^ (polynomial & -(term & 1));
    }
    return product;
  }
}
