package io.chainfs.metadata.state.event;

import io.chainfs.metadata.message.EventRecord;
import io.chainfs.metadata.message.ExpireEventsCommand;
import io.chainfs.metadata.message.QueueBounds;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.DurableQueue;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The queue of events. The newest ones are also on the heap, because most watches read those. */
public final class EventLog {
  public static final int EXPIRY_STEP_SIZE = 512;
  private static final int SCAN_SIZE = 64;
  private static final long MAX_CACHED_BYTES = 512 << 10;

  private final DurableQueue<EventRecord> queue;
  private final Counters counters;

  /** A suffix of the positions. It includes the last one. */
  private final Map<Long, EventRecord> cache = new HashMap<>();

  private long endByteOffset;

  public EventLog(RecordStore records, Counters counters) {
    this.queue = new DurableQueue<>(records, Table.EVENTS, 0);
    this.counters = counters;
    if (queue.getSize() > 0) {
      long position = getBounds().getTail() - 1;
      cacheRecord(position, getRecord(position));
    }
  }

  public QueueBounds getBounds() {
    return queue.getBounds();
  }

  void addRecord(EventRecord.Builder record) {
    long position = getBounds().getTail();
    EventRecord stored =
        record
            .setHistoryId(counters.getHistoryId())
            .setElapsedMillis(counters.getElapsedMillis())
            .setByteOffset(endByteOffset)
            .build();
    queue.add(stored);
    cacheRecord(position, stored);
  }

  private void cacheRecord(long position, EventRecord record) {
    cache.put(position, record);
    endByteOffset = record.getByteOffset() + record.getSerializedSize();
    for (long oldest = position + 1 - cache.size();
        oldest < position && endByteOffset - getRecord(oldest).getByteOffset() > MAX_CACHED_BYTES;
        oldest++) {
      cache.remove(oldest);
    }
  }

  EventRecord getRecord(long position) {
    EventRecord cached = cache.get(position);
    return cached == null ? queue.listFrom(position, 1).get(0) : cached;
  }

  /** Returns at least one record, from a {@code position} within the bounds. */
  public List<EventRecord> listRecords(long position) {
    return listRecords(position, SCAN_SIZE);
  }

  /** Returns {@code count} records, or fewer at the end of the log. */
  List<EventRecord> listRecords(long position, int count) {
    if (!cache.containsKey(position)) {
      return queue.listFrom(position, count);
    }
    List<EventRecord> records = new ArrayList<>();
    long endPosition = Math.min(position + count, getBounds().getTail());
    for (long next = position; next < endPosition; next++) {
      records.add(getRecord(next));
    }
    return records;
  }

  /** Returns whether at least {@code count} records can be removed. */
  public boolean hasExpiredRecords(ExpireEventsCommand limits, int count) {
    return queue.getSize() > count && isExpired(getRecord(getBounds().getHead() + count), limits);
  }

  /** Keeps the last expired record, which validates the cursor of the record after it. */
  public void expireRecords(ExpireEventsCommand limits) {
    long expiredCount =
        queue.listFirst(EXPIRY_STEP_SIZE).stream()
            .takeWhile(record -> isExpired(record, limits))
            .count();
    queue.removeBefore(getBounds().getHead() + expiredCount - 1);
  }

  private boolean isExpired(EventRecord record, ExpireEventsCommand limits) {
    return counters.getElapsedMillis() - record.getElapsedMillis() > limits.getRetentionMillis()
        || endByteOffset - record.getByteOffset() > limits.getRetentionBytes();
  }
}
