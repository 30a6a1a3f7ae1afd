package io.chainfs.simulation.invariant;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The target of staged appends consists of whole records, each at most once. It has every record
 * whose publication has returned, at the offset that its condition named, and none that was
 * discarded. It only grows.
 */
public final class AtomicAppends {
  /** A record starts with its index. */
  public static final int MIN_RECORD_BYTES = Integer.BYTES;

  /** One append. {@code expectedOffset} is null without a condition. */
  public record Append(int index, ByteString content, Long expectedOffset) {}

  private final List<Append> appends = new ArrayList<>();
  private final Set<Integer> requestedIndexes = new HashSet<>();
  private final Set<Integer> publishedIndexes = new HashSet<>();
  private byte[] longestContent = new byte[0];

  public Append createAppend(int byteCount, Long expectedOffset) {
    byte[] content = new byte[byteCount];
    new SplittableRandom(appends.size()).nextBytes(content);
    ByteBuffer.wrap(content).putInt(appends.size());
    Append append = new Append(appends.size(), ByteString.copyFrom(content), expectedOffset);
    appends.add(append);
    return append;
  }

  /** Returns the longest length that a reader has seen. */
  public long getObservedLength() {
    return longestContent.length;
  }

  public void recordPublishRequest(Append append) {
    requestedIndexes.add(append.index());
  }

  public void recordPublication(Append append) {
    publishedIndexes.add(append.index());
  }

  /** Returns the check of a read that starts now. */
  public Consumer<byte[]> startRead() {
    Set<Integer> expectedIndexes = Set.copyOf(publishedIndexes);
    int minLength = longestContent.length;
    return content -> checkContent(content, expectedIndexes, minLength);
  }

  private void checkContent(byte[] content, Set<Integer> expectedIndexes, int minLength) {
    int mismatchOffset = Arrays.mismatch(content, longestContent);
    if (content.length < minLength
        || (mismatchOffset >= 0
            && mismatchOffset < Math.min(content.length, longestContent.length))) {
      throw new Violation(
          this,
          "a read with length=%d differs from an earlier one at offset=%d"
              .formatted(content.length, mismatchOffset));
    }
    Set<Integer> indexes = parseIndexes(content);
    if (!indexes.containsAll(expectedIndexes)) {
      throw new Violation(
          this,
          "a read has the records %s, but %s were published".formatted(indexes, expectedIndexes));
    }
    longestContent = content.length > longestContent.length ? content : longestContent;
  }

  private Set<Integer> parseIndexes(byte[] content) {
    Set<Integer> indexes = new HashSet<>();
    ByteBuffer input = ByteBuffer.wrap(content);
    for (int offset = 0; offset < content.length; ) {
      int index = content.length - offset < MIN_RECORD_BYTES ? -1 : input.getInt(offset);
      if (!requestedIndexes.contains(index) || !indexes.add(index)) {
        throw new Violation(
            this, "offset=%d has the unpublished or repeated record %d".formatted(offset, index));
      }
      Append append = appends.get(index);
      int endOffset = Math.min(content.length, offset + append.content().size());
      if (!ByteString.copyFrom(content, offset, endOffset - offset).equals(append.content())
          || (append.expectedOffset() != null && append.expectedOffset() != offset)) {
        throw new Violation(
            this,
            "record %d at offset=%d is incomplete, or violates expectedOffset=%s"
                .formatted(index, offset, append.expectedOffset()));
      }
      offset = endOffset;
    }
    return indexes;
  }
}
