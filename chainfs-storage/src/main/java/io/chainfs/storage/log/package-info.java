/**
 * A shard's part of the journal: group commit, segments, checkpoints and replay.
 *
 * <p>The journal directory has these files:
 *
 * <pre>
 * log-SHARD-NUMBER              a segment of up to 16 MiB, with batches
 * checkpoint, checkpoint-SHARD  the state and extents of a shard's unfinalized replicas
 * zeros-SHARD                   the next segment of a growing log
 * reserve                       space that is freed when the file system is full
 * nodes                         a SurveyNodeResponse with only known_nodes
 * </pre>
 *
 * <p>The format version is 2. From feature level 6, the checkpoint of shard 0 has the version 3,
 * with the same layout. Integers are big-endian, checksums are CRC32C, and sizes are in bytes. An
 * address is a segment number (4) and an offset (4). A batch has at most 512 KiB, or 4 MiB from
 * that level, and is padded to a multiple of 4 KiB:
 *
 * <pre>
 * "CFB1" (4), salt (8), address (8), sequence number (8), payload length (4),
 * payload checksum (4), checksum of the preceding 36 bytes (4), records
 * </pre>
 *
 * <p>A record starts with its type (1). {@code RecordHandler} has the meanings. Types 3 and 9 are
 * Append and Node of version 1.
 *
 * <pre>
 *  1 Create       instance ID (8), replica ID (8), block ID (8), stamp (8)
 *  2 Stamp        instance ID, stamp (8)
 *  4 File length  instance ID, length (4), count (2), checksums (4 each)
 *  5 Seal         instance ID, length (4), stored length (4)
 *  6 Finalize     instance ID
 *  7 Damage       instance ID
 *  8 Delete       instance ID
 * 10 Volume       volume ID (8), marker sequence (8)
 * 11 Append       checksum of the rest (4), instance ID, block offset (4), length (4),
 *                 segment offset of the previous record or -1 (4), bytes
 * 12 Relocation   as Append
 * 13 Extent       instance ID, address of its last record, end offset (4)
 * 14 Node         witnessed log index (8), history ID (4), term (4), journal lost (1),
 *                 length (2), cluster ID
 * 15 Shard        shard index (8), sequence number (8)
 * 16 Demotion     instance ID, new replica ID (8)
 * 17 Outline      address of a batch, length of the rest (4), index in that batch of the first
 *                 record that is no outline (4), index of its padding (4), those records
 * </pre>
 *
 * <p>From feature level 6, a batch starts with the outline of its predecessor. In an outline, a
 * data record has only a set bit, a relocation bit and its length (3), its instance ID and its
 * block offset (4).
 *
 * <p>A record of another type in an intact batch stops the node, because a later release wrote it.
 *
 * <p>A checkpoint consists of unpadded batches with salt and sequence number 0, and replaces its
 * predecessor by rename. The first batch has the format version (4), storage ID, salt, shard count,
 * segment size, replay address and sequence number (8 each). Records follow, and an empty batch
 * ends the file.
 *
 * <p>Each record costs one read, so a batch that is mostly padding also repeats the last bytes of
 * one replica in a merged record, which points past the records that it replaces.
 */
package io.chainfs.storage.log;
