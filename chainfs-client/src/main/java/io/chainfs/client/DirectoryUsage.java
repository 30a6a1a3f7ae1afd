package io.chainfs.client;

import org.jspecify.annotations.Nullable;

/**
 * The totals of a file or a directory tree, and the policies that are set on that path itself.
 *
 * @param length the sum of the file lengths; for open files, see {@link LengthMode}
 * @param directoryCount includes the directory itself
 */
public record DirectoryUsage(
    long length,
    long fileCount,
    long directoryCount,
    Quota quota,
    @Nullable RetentionPolicy retention) {}
