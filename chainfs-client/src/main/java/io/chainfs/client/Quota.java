package io.chainfs.client;

import org.jspecify.annotations.Nullable;

/**
 * The limits of a directory. A null value is unlimited.
 *
 * @param maxBytes for the sum of the file lengths below the directory, before replication
 * @param maxEntries for the number of files and directories below the directory
 */
public record Quota(@Nullable Long maxBytes, @Nullable Long maxEntries) {
  public static final Quota UNLIMITED = new Quota(null, null);
}
