package io.chainfs.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.UUID;
import java.util.stream.LongStream;

/** What the finished passes over a tree have visited, in eight bytes per value. */
public final class VisitedSet {
  private long[] sortedValues = {};
  private LongStream.Builder newValues = LongStream.builder();

  public static long hashText(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /** Takes effect at the next {@link #finishPass}. */
  public void add(long value) {
    newValues.add(value);
  }

  public boolean contains(long value) {
    return Arrays.binarySearch(sortedValues, value) >= 0;
  }

  public void finishPass() {
    sortedValues = LongStream.concat(stream(), newValues.build()).sorted().toArray();
    newValues = LongStream.builder();
  }

  /** A value that one pass has added twice appears twice. */
  public LongStream stream() {
    return Arrays.stream(sortedValues);
  }
}
