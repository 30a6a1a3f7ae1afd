package io.chainfs.gateway.s3;

import io.chainfs.protocol.ObjectKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing: its entries, and the common prefixes that replace the keys with the
 * delimiter. Both count toward the limit.
 */
final class KeyPage<T> {
  /** Sorts after every character that a key is likely to have. */
  private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

  private static final int MIN_BATCH_SIZE = 8;

  /** Bounds a page of long keys, whose escapes are up to nine times as long. */
  private static final int MAX_KEY_CHARS = 256 << 10;

  record Batch<T>(List<T> entries, boolean hasMore) {}

  /** Lists entries in key order. */
  interface Source<T> {
    /** {@code last} is the previous batch's last entry, if {@code startAfter} is its key. */
    Batch<T> readBatch(String startAfter, @Nullable T last, int limit) throws IOException;
  }

  final List<T> entries = new ArrayList<>();
  final List<String> commonPrefixes = new ArrayList<>();
  boolean truncated;

  /** The last key or common prefix. */
  String lastKey;

  private int keyChars;

  /** As in S3, a common prefix is listed only if it follows {@code startAfter} itself. */
  KeyPage(
      Source<T> source,
      Function<T, String> keyFunction,
      String prefix,
      String delimiter,
      String startAfter,
      int limit)
      throws IOException {
    lastKey = startAfter;
    String cursor = startAfter;
    T last = null;
    int batchSize = limit;
    for (boolean hasMore = true; hasMore && !truncated; ) {
      int previousCount = getCount();
      Batch<T> batch =
          source.readBatch(cursor, last, Math.max(1, Math.min(batchSize, limit - getCount())));
      boolean grouped = false;
      for (T entry : batch.entries()) {
        String key = keyFunction.apply(entry);
        int index = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
        grouped = index >= 0;
        String listedKey = grouped ? key.substring(0, index + delimiter.length()) : key;
        if (!grouped || ObjectKeys.compareKeys(listedKey, lastKey) > 0) {
          addKey(listedKey, grouped ? null : entry, limit);
        }
        // The next batch skips the rest of a group, so that a page costs its size.
        boolean skips =
            grouped
                && !listedKey.equals(key)
                && ObjectKeys.compareKeys(listedKey + LAST_CHARACTER, key) > 0;
        cursor = skips ? listedKey + LAST_CHARACTER : key;
        last = skips ? null : entry;
      }
      hasMore = batch.hasMore();
      truncated |= hasMore && !grouped && getCount() == limit && limit > 0;
      batchSize = Math.max(MIN_BATCH_SIZE, 2 * (getCount() - previousCount));
      hasMore &= limit > 0;
    }
  }

  int getCount() {
    return entries.size() + commonPrefixes.size();
  }

  private void addKey(String key, @Nullable T entry, int limit) {
    if (getCount() == limit || keyChars > MAX_KEY_CHARS) {
      truncated = limit > 0;
      return;
    }
    keyChars += key.length();
    lastKey = key;
    if (entry == null) {
      commonPrefixes.add(key);
    } else {
      entries.add(entry);
    }
  }
}
