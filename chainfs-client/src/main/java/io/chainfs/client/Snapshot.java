package io.chainfs.client;

import java.time.Instant;

/**
 * A read-only version of a directory tree.
 *
 * @param path {@code DIRECTORY/.snapshot/NAME}, at which it is read like any directory
 * @param scheduled whether the directory's schedule has created it, and will delete it
 * @param length the sum of its files' lengths
 * @param retainedBytes the blocks that it keeps, and that neither the live tree nor a later
 *     snapshot needs, before replication
 */
public record Snapshot(
    String name,
    String path,
    Instant creationTime,
    boolean scheduled,
    long length,
    long fileCount,
    long retainedBytes) {}
