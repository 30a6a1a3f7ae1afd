package io.chainfs.storage.journal;

/**
 * Relates a checkpoint to the journal.
 *
 * @param salt the value in every batch header
 * @param journalBytes the size of the journal file, or 0 while that file is being allocated
 * @param startPosition where replay starts. Before {@code snapshotPosition}, only appends apply.
 * @param snapshotPosition the end of the batches whose effects the checkpoint includes
 * @param sequence the sequence number at {@code snapshotPosition}
 */
public record CheckpointHeader(
    long storageId,
    long salt,
    long journalBytes,
    long startPosition,
    long snapshotPosition,
    long sequence) {}
