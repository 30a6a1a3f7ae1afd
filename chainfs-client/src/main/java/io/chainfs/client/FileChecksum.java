package io.chainfs.client;

/**
 * The checksum of a file's first {@code length} bytes. It does not depend on the block layout.
 *
 * @param crc32c the value that {@link java.util.zip.CRC32C} computes for those bytes
 */
public record FileChecksum(long length, int crc32c) {}
