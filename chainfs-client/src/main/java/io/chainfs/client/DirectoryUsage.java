package io.chainfs.client;

import org.jspecify.annotations.Nullable;

/**
 * The totals of a file or a directory tree, and the policies that are set on that path itself.
 *
 * @param length the sum of the file lengths; for open files, see {@link LengthMode}
 * @param directoryCount includes the directory itself
 * @param reservedBytes what open blocks and staged files may still add to {@code length}
 * @param trashBytes the deleted bytes that count toward this directory's quota
 */
public record DirectoryUsage(
    long length,
    long fileCount,
    long directoryCount,
    Quota quota,
    @Nullable RetentionPolicy retention,
    long reservedBytes,
    long trashBytes) {
  /** Describes a tree without open blocks and trash. */
  public DirectoryUsage(
      long length,
      long fileCount,
      long directoryCount,
      Quota quota,
      @Nullable RetentionPolicy retention) {
    this(length, fileCount, directoryCount, quota, retention, 0, 0);
  }

  /** Returns the bytes that the directory's quota limits. */
  public long getChargedBytes() {
    return length + reservedBytes + trashBytes;
  }
}
