/**
 * Data directories: their space, health, fair queue and files.
 *
 * <p>A data directory is flat, and has these files:
 *
 * <pre>
 * volume                                       the marker
 * REPLICA_BLOCK_INSTANCE.open                  the whole chunks written so far
 * partial-NAME.open                            an unfinished move, which a start deletes
 * REPLICA_BLOCK_INSTANCE_LENGTH_STORED.sealed  a finalized replica: complete and immutable
 * </pre>
 *
 * <p>The format version is 1. From feature level 6, the marker has the version 2, with the same
 * layout. Integers are big-endian, checksums are CRC32C, and sizes are in bytes. The marker has two
 * identical pages of 4 KiB:
 *
 * <pre>
 * "CFSV" (4), format version (4), storage ID, volume ID, sequence number,
 * witnessed log index (8 each), length (2), cluster ID, zeros, page checksum (4)
 * </pre>
 *
 * <p>A replica file has this layout:
 *
 * <pre>
 * 4 MiB of data, 1,024 checksums, ..., remaining data, its checksums, footer
 * footer: storage, replica, block and instance ID (8 each), length, stored length,
 *         format version (4 each), "CFSR" (4)
 * </pre>
 *
 * <p>Each chunk of 4 KiB has a checksum, stored XOR the chunk's offset plus {@code
 * Long.hashCode(storageId ^ instanceId)}, so that data from another file or offset fails
 * verification. An open file ends before its last checksums, which the journal holds.
 */
package io.chainfs.storage.volume;
