package io.chainfs.metadata.state.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.chainfs.metadata.kv.KeyValueReader;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.Int64Record;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to the store, with a cache of decoded records. Writes are buffered until {@link
 * #flush} and are visible to reads, so a record that one entry changes often is encoded once.
 */
public final class RecordStore {
  public record Row<M>(Key key, M value) {}

  private final KeyValueReader store;
  private final int cacheCapacity;
  private final Map<Key, MessageLite> cache = new LinkedHashMap<>(16, 0.75f, true);

  /** An empty value is a delete. */
  private final NavigableMap<Key, Optional<MessageLite>> writeBuffer = new TreeMap<>();

  private final Map<Key, MessageLite> hashedValues = new HashMap<>();
  private long writeCount;

  /** Receives the decoded records in place of the cache while several threads read. */
  private @Nullable BiConsumer<Key, MessageLite> parallelReadSink;

  public RecordStore(KeyValueReader store, int cacheCapacity) {
    this.store = store;
    this.cacheCapacity = cacheCapacity;
  }

  public static Int64Record wrapLong(long value) {
    return Int64Record.newBuilder().setValue(value).build();
  }

  public <M extends MessageLite> @Nullable M get(Table<M> table, Key key) {
    MessageLite cached = table.cached() && parallelReadSink == null ? cache.get(key) : null;
    if (cached != null) {
      return table.type().cast(cached);
    }
    Optional<MessageLite> buffered = writeBuffer.get(key);
    if (buffered != null) {
      return buffered.map(table.type()::cast).orElse(null);
    }
    byte[] bytes = store.get(key.getBytes());
    if (bytes == null) {
      return null;
    }
    M value = decodeValue(table, key, bytes);
    if (table.cached() && parallelReadSink != null) {
      parallelReadSink.accept(key, value);
    } else if (table.cached()) {
      cacheValue(key, value);
    }
    return value;
  }

  /** Caches an absent record too, so all reads of this table must use this method. */
  <M extends MessageLite> M getOrDefault(Table<M> table, Key key, M defaultValue) {
    M value = get(table, key);
    if (value == null && parallelReadSink == null) {
      cacheValue(key, defaultValue);
    }
    return value == null ? defaultValue : value;
  }

  /** Runs lookups as {@link KeyValueReader#prefetch} does. They bypass the cache. */
  public void readInParallel(List<Runnable> lookups) {
    runLookups(lookups, (key, value) -> {});
  }

  /** Like {@link #readInParallel}, and then caches the records that the lookups have read. */
  public void loadInParallel(List<Runnable> lookups) {
    Map<Key, MessageLite> loaded = new ConcurrentHashMap<>(lookups.size());
    runLookups(lookups, loaded::put);
    loaded.forEach(this::cacheValue);
  }

  /** Returns a record that another record references. */
  public <M extends MessageLite> M getExisting(Table<M> table, Key key) {
    M value = get(table, key);
    if (value == null) {
      throw new IllegalStateException("referenced metadata record is missing: key=" + key);
    }
    return value;
  }

  public <M extends MessageLite> void put(Table<M> table, Key key, M value) {
    writeCount++;
    writeBuffer.put(key, Optional.of(value));
    if (table.cached()) {
      cacheValue(key, value);
    }
  }

  /** The digest covers {@code hashedValue} instead. The entry must not put the key again. */
  public <M extends MessageLite> void putWithHashedValue(
      Table<M> table, Key key, M value, M hashedValue) {
    put(table, key, value);
    hashedValues.put(key, hashedValue);
  }

  public void delete(Key key) {
    writeCount++;
    writeBuffer.put(key, Optional.empty());
    cache.remove(key);
  }

  /** Returns the first {@code limit} rows in {@code [start, end)}. */
  public <M extends MessageLite> List<Row<M>> scan(Table<M> table, Key start, Key end, int limit) {
    List<Row<M>> rows = new ArrayList<>();
    if (limit <= 0 || start.compareTo(end) >= 0) {
      return rows;
    }
    Map<Key, Optional<MessageLite>> buffered = writeBuffer.subMap(start, end);
    store.scan(
        start.getBytes(),
        end.getBytes(),
        (keyBytes, valueBytes) -> {
          Key key = new Key(keyBytes);
          if (!buffered.containsKey(key)) {
            rows.add(new Row<>(key, decodeValue(table, key, valueBytes)));
          }
          return rows.size() < limit;
        });
    if (buffered.isEmpty()) {
      return rows;
    }
    buffered.forEach(
        (key, value) ->
            value.ifPresent(message -> rows.add(new Row<>(key, table.type().cast(message)))));
    rows.sort(Comparator.comparing(Row::key));
    return rows.subList(0, Math.min(limit, rows.size()));
  }

  /** Reads a whole table that is mirrored in memory. */
  public <M extends MessageLite> List<M> loadTable(Table<M> table) {
    return scan(table, table.prefix(), table.prefix().getPrefixEnd(), Integer.MAX_VALUE).stream()
        .map(Row::value)
        .toList();
  }

  public long getRowCount(Table<?> table, long partition) {
    Int64Record count =
        get(Table.ROW_COUNTS, Table.ROW_COUNTS.createPartitionKey(table, partition));
    return count == null ? 0 : count.getValue();
  }

  public void addRowCount(Table<?> table, long partition, int delta) {
    long count = getRowCount(table, partition) + delta;
    Key key = Table.ROW_COUNTS.createPartitionKey(table, partition);
    if (count == 0) {
      delete(key);
    } else {
      put(Table.ROW_COUNTS, key, wrapLong(count));
    }
  }

  public CompletableFuture<Void> loadKeys(List<Key> keys) {
    return store.loadKeys(keys.stream().filter(key -> !isCached(key)).map(Key::getBytes).toList());
  }

  public boolean isCached(Key key) {
    return cache.containsKey(key);
  }

  public long getWriteCount() {
    return writeCount;
  }

  /** Writes the buffer and {@code appliedIndex} as one batch. */
  public void flush(KeyValueStore target, long appliedIndex) {
    List<KeyValueStore.Mutation> mutations = new ArrayList<>(writeBuffer.size());
    writeBuffer.forEach(
        (key, value) -> {
          byte[] bytes = value.map(MessageLite::toByteArray).orElse(null);
          MessageLite hashed = bytes == null ? null : hashedValues.get(key);
          mutations.add(
              new KeyValueStore.Mutation(
                  key.getBytes(), bytes, hashed == null ? bytes : hashed.toByteArray()));
        });
    target.write(mutations, appliedIndex);
    writeBuffer.clear();
    hashedValues.clear();
  }

  private void runLookups(List<Runnable> lookups, BiConsumer<Key, MessageLite> sink) {
    parallelReadSink = sink;
    try {
      store.prefetch(lookups);
    } finally {
      parallelReadSink = null;
    }
  }

  private void cacheValue(Key key, MessageLite value) {
    if (cacheCapacity > 0 && cache.put(key, value) == null && cache.size() > cacheCapacity) {
      cache.remove(cache.keySet().iterator().next());
    }
  }

  private static <M extends MessageLite> M decodeValue(Table<M> table, Key key, byte[] bytes) {
    try {
      return table.parser().parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("metadata record is corrupt: key=" + key, e);
    }
  }
}
