package io.chainfs.metadata.kv;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorted entries on the heap, with snapshots. Its users copy the arrays that they modify. */
public final class HeapTable implements KeyValueReader {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Snapshot> snapshots = new ArrayList<>();

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public synchronized void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
    new Snapshot().scan(startKey, endKey, visitor);
  }

  /** Deletes the key if {@code value} is null. Returns the previous value. */
  public synchronized byte @Nullable [] put(byte[] key, byte @Nullable [] value) {
    byte[] previous = value == null ? entries.remove(key) : entries.put(key, value);
    for (Snapshot snapshot : snapshots) {
      snapshot.originals.putIfAbsent(key, new KeyValueStore.Mutation(key, previous));
    }
    return previous;
  }

  public synchronized StoreSnapshot createSnapshot() {
    Snapshot snapshot = new Snapshot();
    snapshots.add(snapshot);
    return snapshot;
  }

  /** Returns a live view, which is not thread-safe. */
  public Map<byte[], byte[]> getEntries() {
    return Collections.unmodifiableMap(entries);
  }

  /** Invalidates the snapshots, which a crashed process has not released. */
  public synchronized void discardSnapshots() {
    snapshots.clear();
  }

  private final class Snapshot implements StoreSnapshot {
    /** The values from before each key's first later change. */
    final NavigableMap<byte[], KeyValueStore.Mutation> originals =
        new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public byte @Nullable [] get(byte[] key) {
      synchronized (HeapTable.this) {
        KeyValueStore.Mutation original = originals.get(key);
        return original == null ? entries.get(key) : original.value();
      }
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
      synchronized (HeapTable.this) {
        for (byte[] key = findKey(startKey);
            key != null && Arrays.compareUnsigned(key, endKey) < 0;
            key = findKey(Arrays.copyOf(key, key.length + 1))) {
          byte[] value = get(key);
          if (value != null && !visitor.visit(key, value)) {
            return;
          }
        }
      }
    }

    @Override
    public void release() {
      synchronized (HeapTable.this) {
        snapshots.remove(this);
      }
    }

    private byte @Nullable [] findKey(byte[] minKey) {
      byte[] current = entries.ceilingKey(minKey);
      byte[] changed = originals.ceilingKey(minKey);
      return current == null || (changed != null && Arrays.compareUnsigned(changed, current) < 0)
          ? changed
          : current;
    }
  }
}
