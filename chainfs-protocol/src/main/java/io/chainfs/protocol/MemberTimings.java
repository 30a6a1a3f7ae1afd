package io.chainfs.protocol;

/**
 * The queue and disk times of a chain's members, packed in one {@code long}. Each time is an 8-bit
 * floating-point number of microseconds, at most 12.5% too low. A member's third byte is reserved:
 * release 0.2.0 writes a link time there, which no release reads.
 */
public final class MemberTimings {
  private static final int MEMBER_BITS = 3 * Byte.SIZE;
  private static final int MANTISSA_BITS = 3;
  private static final long MAX_MICROS = (1L << 33) - 1;

  private MemberTimings() {}

  /** Returns timings in which the given times have index 0 and {@code downstreamTimings} follow. */
  public static long prependMember(long downstreamTimings, long queueNanos, long diskNanos) {
    return downstreamTimings << MEMBER_BITS
        | encodeTime(diskNanos) << Byte.SIZE
        | encodeTime(queueNanos);
  }

  /** Returns how long the member has withheld credit, or else its delay under overload. */
  public static long getQueueMicros(long timings, int memberIndex) {
    return decodeTime(timings, memberIndex * MEMBER_BITS);
  }

  /** Returns the member's running wait for durability, or else its last one. */
  public static long getDiskMicros(long timings, int memberIndex) {
    return decodeTime(timings, memberIndex * MEMBER_BITS + Byte.SIZE);
  }

  private static long encodeTime(long nanos) {
    long micros = Math.min(MAX_MICROS, nanos / 1000);
    int exponent = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(micros) - MANTISSA_BITS);
    return ((long) exponent << MANTISSA_BITS) + (micros >> exponent);
  }

  private static long decodeTime(long timings, int bitIndex) {
    long code = bitIndex < Long.SIZE ? (timings >>> bitIndex) & 0xFF : 0;
    long exponent = Math.max(0, (code >> MANTISSA_BITS) - 1);
    return (code - (exponent << MANTISSA_BITS)) << exponent;
  }
}
