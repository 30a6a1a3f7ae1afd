package io.chainfs.client;

import java.util.List;

/**
 * Consecutive entries of a directory, in the order of their names' UTF-8 bytes.
 *
 * @param nextStartAfter the {@code startAfter} argument that selects the next page
 */
public record DirectoryPage(List<FileStatus> entries, boolean hasMore, String nextStartAfter) {}
