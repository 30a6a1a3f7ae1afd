package io.chainfs.storage.log;

/**
 * Relates a checkpoint to its log.
 *
 * @param salt the value in every later batch header
 * @param startAddress the end of the batches whose effects the checkpoint includes
 * @param sequence the sequence number at {@code startAddress}
 */
public record CheckpointHeader(
    long storageId,
    long salt,
    int shardCount,
    int segmentBytes,
    long startAddress,
    long sequence) {}
