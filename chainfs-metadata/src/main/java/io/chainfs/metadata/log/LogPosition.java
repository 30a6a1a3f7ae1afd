package io.chainfs.metadata.log;

import java.util.Comparator;

/** Identifies a log entry. The order is the one in which Raft compares the ends of two logs. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
