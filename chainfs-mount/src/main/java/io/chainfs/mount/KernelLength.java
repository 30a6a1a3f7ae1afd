package io.chainfs.mount;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the lengths that the kernel gets for one file, and tracks whether it may hold an outdated
 * one. Times are those of {@link System#nanoTime}. Thread-safe. See journal/mount.md.
 */
final class KernelLength {
  private record Assignment(long length, long nanos) {}

  /**
   * The greatest length that the kernel has assigned since a read last confirmed it. Writes update
   * it without the monitor, which is held during a notification that can block.
   */
  private final AtomicReference<@Nullable Assignment> assignment = new AtomicReference<>();

  private long publishedLength;

  /** The start of the last published read. It never decreases. */
  private long readStartNanos;

  /** Whether a writer has raised {@link #publishedLength} since that read. */
  private boolean publishedByWriter;

  /** When {@link #publishedLength} last changed. */
  private long changeNanos;

  private long truncationNanos;

  /** Counts the changes that only a refresh applies reliably. */
  private long version;

  private long refreshedVersion;

  KernelLength(long length, long nowNanos) {
    publishedLength = length;
    changeNanos = nowNanos;
    readStartNanos = nowNanos - Long.MAX_VALUE / 2;
    truncationNanos = readStartNanos;
  }

  /**
   * Returns the length for the reply, or nothing if {@code length} must be read again.
   *
   * @param startNanos a time before {@code length} was read
   * @param growthHandler receives an increased length before any reply can contain it
   */
  synchronized OptionalLong publishLength(
      long length, long startNanos, LongConsumer growthHandler) {
    if (startNanos - truncationNanos < 0) {
      return OptionalLong.empty();
    }
    if (startNanos - readStartNanos < 0) {
      // That read began and ended during this one, so its result is valid for both.
      return publishedByWriter ? OptionalLong.empty() : OptionalLong.of(publishedLength);
    }
    if (length < publishedLength && startNanos - changeNanos < 0) {
      // Only a read that follows the greater length can tell a truncation from concurrent growth.
      return OptionalLong.empty();
    }
    applyLength(length, startNanos, growthHandler);
    readStartNanos = startNanos;
    publishedByWriter = false;
    return OptionalLong.of(length);
  }

  /**
   * Like {@link #publishLength}, for a writer's own length. The writer may have been fenced, so its
   * length never answers a read, and never lowers the result of one.
   *
   * @return false if the length must be read from the cluster
   */
  synchronized boolean publishLocalLength(
      long length, long startNanos, LongConsumer growthHandler) {
    if (startNanos - truncationNanos < 0 || length < publishedLength) {
      return false;
    }
    publishedByWriter |= length > publishedLength;
    applyLength(length, startNanos, growthHandler);
    return true;
  }

  private void applyLength(long length, long startNanos, LongConsumer growthHandler) {
    Assignment last = assignment.get();
    if (last != null && startNanos - last.nanos() >= 0) {
      assignment.compareAndSet(last, null);
      if (length < last.length()) {
        requireRefresh();
      }
    }
    if (length < publishedLength) {
      requireRefresh();
    }
    if (length > publishedLength) {
      growthHandler.accept(length);
    }
    if (length != publishedLength) {
      publishedLength = length;
      changeNanos = System.nanoTime();
    }
  }

  synchronized long getPublishedLength() {
    return publishedLength;
  }

  /** Must precede a reply after which the kernel may assign {@code length} unconditionally. */
  void recordAssignment(long length) {
    assignment.updateAndGet(
        last ->
            new Assignment(
                last == null ? length : Math.max(last.length(), length), System.nanoTime()));
  }

  /** Must precede the reply to a truncation, so that no earlier length is published after it. */
  synchronized void recordTruncation() {
    truncationNanos = System.nanoTime();
    publishedLength = 0;
    assignment.set(null);
  }

  synchronized void requireRefresh() {
    version++;
  }

  /** Returns the argument for {@link #recordRefresh}, or nothing if no refresh is required. */
  synchronized OptionalLong findUnrefreshedVersion() {
    return version == refreshedVersion ? OptionalLong.empty() : OptionalLong.of(version);
  }

  synchronized void recordRefresh(long startVersion) {
    refreshedVersion = Math.max(refreshedVersion, startVersion);
  }
}
