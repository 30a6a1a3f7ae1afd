package io.chainfs.client;

/**
 * Two checksums of the same bytes. Compare both: records that end in their own CRC give their file
 * a CRC with that polynomial that does not depend on their content.
 */
public record RangeChecksums(int crc32c, int crc32) {}
