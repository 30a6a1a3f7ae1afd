package io.chainfs.metadata.state.store;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.message.QueueBounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A FIFO queue in the store. Its bounds are recorded, so reads never visit tombstones. */
public final class DurableQueue<M extends MessageLite> {
  private final RecordStore records;
  private final Table<M> table;
  private final Key prefix;
  private final Key boundsKey;

  public DurableQueue(RecordStore records, Table<M> table, long partition) {
    this.records = records;
    this.table = table;
    this.prefix = table.createKey(partition);
    this.boundsKey = Table.QUEUE_BOUNDS.createPartitionKey(table, partition);
  }

  public QueueBounds getBounds() {
    return records.getOrDefault(Table.QUEUE_BOUNDS, boundsKey, QueueBounds.getDefaultInstance());
  }

  public long getSize() {
    QueueBounds bounds = getBounds();
    return bounds.getTail() - bounds.getHead();
  }

  public void add(M value) {
    QueueBounds bounds = getBounds();
    records.put(table, prefix.append(bounds.getTail()), value);
    records.put(
        Table.QUEUE_BOUNDS, boundsKey, bounds.toBuilder().setTail(bounds.getTail() + 1).build());
  }

  public @Nullable M getFirst() {
    return getSize() == 0 ? null : records.getExisting(table, prefix.append(getBounds().getHead()));
  }

  public List<M> listFirst(int limit) {
    return listFrom(getBounds().getHead(), limit);
  }

  public List<M> listFrom(long position, int limit) {
    return records
        .scan(table, prefix.append(position), prefix.append(getBounds().getTail()), limit)
        .stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  public void replaceFirst(M value) {
    records.put(table, prefix.append(getBounds().getHead()), value);
  }

  public void removeFirst() {
    removeBefore(getBounds().getHead() + 1);
  }

  public void removeBefore(long endPosition) {
    QueueBounds bounds = getBounds();
    long head = Math.min(endPosition, bounds.getTail());
    if (head <= bounds.getHead()) {
      return;
    }
    for (long position = bounds.getHead(); position < head; position++) {
      records.delete(prefix.append(position));
    }
    records.put(Table.QUEUE_BOUNDS, boundsKey, bounds.toBuilder().setHead(head).build());
  }
}
