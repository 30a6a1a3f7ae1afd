package io.chainfs.client;

import java.util.List;

/**
 * Consecutive entries of a directory, in the order of their names' UTF-8 bytes.
 *
 * @param nextStartAfter the {@code startAfter} argument that selects the next page
 * @param directoryId the file ID of the directory
 * @param lastFileId no file of the cluster had a higher ID when the page was read
 * @param watchCursor selects the events after the page was read; empty below feature level 5
 */
public record DirectoryPage(
    List<FileStatus> entries,
    boolean hasMore,
    String nextStartAfter,
    long directoryId,
    long lastFileId,
    String watchCursor) {
  public DirectoryPage(
      List<FileStatus> entries,
      boolean hasMore,
      String nextStartAfter,
      long directoryId,
      long lastFileId) {
    this(entries, hasMore, nextStartAfter, directoryId, lastFileId, "");
  }

  public DirectoryPage(
      List<FileStatus> entries, boolean hasMore, String nextStartAfter, long directoryId) {
    this(entries, hasMore, nextStartAfter, directoryId, Long.MAX_VALUE);
  }

  public DirectoryPage(List<FileStatus> entries, boolean hasMore, String nextStartAfter) {
    this(entries, hasMore, nextStartAfter, 0);
  }

  /** Returns an empty page from which {@link ChainFsClient#listNextPage} starts a listing. */
  public static DirectoryPage createCursor(String startAfter) {
    return new DirectoryPage(List.of(), true, startAfter);
  }

  /** Returns an empty page that has the same next page. */
  public DirectoryPage toCursor() {
    return new DirectoryPage(List.of(), hasMore, nextStartAfter, directoryId);
  }
}
