package io.chainfs.bench.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A union of half-open time intervals. Not thread-safe. */
final class IntervalSet {
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  static IntervalSet of(long start, long end) {
    IntervalSet set = new IntervalSet();
    set.addInterval(start, end);
    return set;
  }

  void addInterval(long start, long end) {
    if (start < end) {
      removeInterval(start, end);
      endsByStart.put(start, end);
    }
  }

  /** Removes the part of this set that {@code other} covers, and returns its length. */
  long removeOverlap(IntervalSet other, long otherOffset) {
    if (endsByStart.isEmpty()) {
      return 0;
    }
    long start = endsByStart.firstKey() - otherOffset;
    long end = endsByStart.lastEntry().getValue() - otherOffset;
    long length = 0;
    for (Map.Entry<Long, Long> interval : other.listOverlapping(start, end)) {
      length += removeInterval(interval.getKey() + otherOffset, interval.getValue() + otherOffset);
    }
    return length;
  }

  /** Returns the length of what was removed. */
  long removeInterval(long start, long end) {
    long length = 0;
    for (Map.Entry<Long, Long> interval : listOverlapping(start, end)) {
      endsByStart.remove(interval.getKey());
      if (interval.getKey() < start) {
        endsByStart.put(interval.getKey(), start);
      }
      if (interval.getValue() > end) {
        endsByStart.put(end, interval.getValue());
      }
      length += Math.min(end, interval.getValue()) - Math.max(start, interval.getKey());
    }
    return length;
  }

  private List<Map.Entry<Long, Long>> listOverlapping(long start, long end) {
    List<Map.Entry<Long, Long>> intervals = new ArrayList<>();
    for (var interval = endsByStart.lowerEntry(end);
        start < end && interval != null && interval.getValue() > start;
        interval = endsByStart.lowerEntry(interval.getKey())) {
      intervals.add(interval);
    }
    return intervals;
  }
}
