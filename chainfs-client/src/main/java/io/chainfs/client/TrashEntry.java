package io.chainfs.client;

import java.time.Instant;

/**
 * A deleted file or directory that can be restored.
 *
 * @param trashId distinguishes entries that had the same path
 * @param user who deleted the entry; for an expired file, its owner
 * @param length as in {@link DirectoryUsage}, at the time of the deletion
 * @param expired whether a {@link RetentionPolicy} deleted the file
 */
public record TrashEntry(
    long trashId,
    String path,
    String user,
    Instant deletionTime,
    boolean directory,
    long length,
    boolean expired) {}
