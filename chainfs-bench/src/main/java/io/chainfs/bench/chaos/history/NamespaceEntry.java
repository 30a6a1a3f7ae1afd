package io.chainfs.bench.chaos.history;

import org.jspecify.annotations.Nullable;

/**
 * The checked attributes of a path. Random modes distinguish entries that had the same name.
 *
 * @param value the content or the usage, if the call reads that instead of the attributes
 */
public record NamespaceEntry(boolean directory, int mode, @Nullable String value) {
  public NamespaceEntry(boolean directory, int mode) {
    this(directory, mode, null);
  }

  public static NamespaceEntry ofContent(String content) {
    return new NamespaceEntry(false, 0, content);
  }

  public static NamespaceEntry ofUsage(long length, long entryCount) {
    return new NamespaceEntry(false, 0, "length=" + length + " entryCount=" + entryCount);
  }
}
