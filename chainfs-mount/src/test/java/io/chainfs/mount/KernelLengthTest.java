package io.chainfs.mount;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class KernelLengthTest {
  private final KernelLength kernelLength = new KernelLength(4, getDistinctNanos());
  private final List<Long> raisedLengths = new ArrayList<>();

  @Test
  void growthIsRaisedOnceAndNeedsNoRefresh() {
    assertThat(publishLength(5, getDistinctNanos())).hasValue(5);
    assertThat(publishLength(5, getDistinctNanos())).hasValue(5);
    assertThat(raisedLengths).containsExactly(5L);
    assertThat(kernelLength.findUnrefreshedVersion()).isEmpty();
  }

  @Test
  void delayedReadGetsTheLengthOfALaterRead() {
    long delayedNanos = getDistinctNanos();
    assertThat(publishLength(1, getDistinctNanos())).hasValue(1);
    assertThat(publishLength(9, delayedNanos)).hasValue(1);
    assertThat(raisedLengths).isEmpty();
  }

  @Test
  void smallerLengthOfAConcurrentReadIsReadAgain() {
    long firstNanos = getDistinctNanos();
    long secondNanos = getDistinctNanos();
    publishLength(6, firstNanos);
    assertThat(publishLength(5, secondNanos)).isEmpty();
    assertThat(kernelLength.findUnrefreshedVersion()).isEmpty();
  }

  @Test
  void decreaseNeedsARefreshThatBeganAfterIt() {
    publishLength(2, getDistinctNanos());
    long firstVersion = kernelLength.findUnrefreshedVersion().orElseThrow();
    publishLength(1, getDistinctNanos());
    publishLength(4, getDistinctNanos());
    kernelLength.recordRefresh(firstVersion);
    kernelLength.recordRefresh(kernelLength.findUnrefreshedVersion().orElseThrow());
    assertThat(kernelLength.findUnrefreshedVersion()).isEmpty();
  }

  @Test
  void lengthBelowAnEarlierLocalWriteNeedsARefresh() {
    long concurrentNanos = getDistinctNanos();
    kernelLength.recordAssignment(10);
    publishLength(4, concurrentNanos);
    assertThat(kernelLength.findUnrefreshedVersion()).isEmpty();
    publishLength(5, getDistinctNanos());
    assertThat(kernelLength.findUnrefreshedVersion()).isPresent();
  }

  @Test
  void localTruncationRejectsEarlierReadsAndNeedsNoRefresh() {
    kernelLength.recordAssignment(10);
    long earlierNanos = getDistinctNanos();
    kernelLength.recordTruncation();
    assertThat(publishLength(10, earlierNanos)).isEmpty();
    assertThat(publishLength(1, getDistinctNanos())).hasValue(1);
    assertThat(kernelLength.findUnrefreshedVersion()).isEmpty();
  }

  @Test
  void lengthOfAFencedWriterDoesNotAnswerAConcurrentRead() {
    long readNanos = getDistinctNanos();
    assertThat(publishLocalLength(4)).isTrue();
    assertThat(publishLength(20, readNanos)).hasValue(20);
    assertThat(publishLocalLength(4)).isFalse();
    assertThat(kernelLength.getPublishedLength()).isEqualTo(20);
  }

  @Test
  void delayedReadIsRepeatedAfterAWriterHasRaisedTheLength() {
    long delayedNanos = getDistinctNanos();
    publishLength(4, getDistinctNanos());
    assertThat(publishLocalLength(10)).isTrue();
    assertThat(raisedLengths).containsExactly(10L);
    assertThat(publishLength(4, delayedNanos)).isEmpty();
  }

  private boolean publishLocalLength(long length) {
    return kernelLength.publishLocalLength(length, getDistinctNanos(), raisedLengths::add);
  }

  private OptionalLong publishLength(long length, long startNanos) {
    return kernelLength.publishLength(length, startNanos, raisedLengths::add);
  }

  /** Returns a time that differs from every earlier and later reading of the clock. */
  private static long getDistinctNanos() {
    long nanos = System.nanoTime() + 1;
    while (System.nanoTime() - nanos <= 0) {
      Thread.onSpinWait();
    }
    return nanos;
  }
}
