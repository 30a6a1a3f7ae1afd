package io.chainfs.metadata.kv;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A store for tests and simulation that can lose a suffix of its batches in a crash. */
public final class InMemoryKeyValueStore implements KeyValueStore {
  private static final int MAX_UNSYNCED_BATCHES = 64;

  private record UndoBatch(
      List<Mutation> previousValues, long previousAppliedIndex, long previousDigest) {}

  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final Deque<UndoBatch> undoLog = new ArrayDeque<>();
  private long appliedIndex;
  private long digest;

  @Override
  public void prefetch(List<Runnable> lookups) {
    lookups.forEach(Runnable::run);
  }

  @Override
  public byte[] get(byte[] key) {
    byte[] value = entries.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
    for (Map.Entry<byte[], byte[]> entry : entries.subMap(startKey, endKey).entrySet()) {
      if (!visitor.visit(entry.getKey().clone(), entry.getValue().clone())) {
        return;
      }
    }
  }

  @Override
  public void write(List<Mutation> mutations, long appliedIndex) {
    List<Mutation> previousValues = new ArrayList<>();
    for (Mutation mutation : mutations) {
      previousValues.add(new Mutation(mutation.key().clone(), applyMutation(mutation)));
    }
    undoLog.addLast(new UndoBatch(previousValues, this.appliedIndex, digest));
    if (appliedIndex > this.appliedIndex) {
      digest = DigestHistory.computeDigest(digest, appliedIndex, mutations);
    }
    if (undoLog.size() > MAX_UNSYNCED_BATCHES) {
      undoLog.removeFirst();
    }
    this.appliedIndex = appliedIndex;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  public long getDigest() {
    return digest;
  }

  /** Makes every batch durable. */
  public void sync() {
    undoLog.clear();
  }

  /** Reverts a random number of the most recent unsynced batches. */
  public void crash(RandomGenerator random) {
    for (int lostCount = random.nextInt(undoLog.size() + 1); lostCount > 0; lostCount--) {
      UndoBatch batch = undoLog.removeLast();
      for (int index = batch.previousValues().size() - 1; index >= 0; index--) {
        applyMutation(batch.previousValues().get(index));
      }
      appliedIndex = batch.previousAppliedIndex();
      digest = batch.previousDigest();
    }
    sync();
  }

  /** Durably replaces the content with that of {@code source}. */
  public void installSnapshot(InMemoryKeyValueStore source) {
    entries.clear();
    entries.putAll(source.entries);
    appliedIndex = source.appliedIndex;
    digest = source.digest;
    sync();
  }

  /** Returns whether both stores hold the same keys and values. */
  public boolean hasSameEntries(InMemoryKeyValueStore other) {
    return entries.size() == other.entries.size()
        && entries.entrySet().stream()
            .allMatch(entry -> Arrays.equals(entry.getValue(), other.entries.get(entry.getKey())));
  }

  /** Returns the previous value. */
  private byte[] applyMutation(Mutation mutation) {
    return mutation.value() == null
        ? entries.remove(mutation.key())
        : entries.put(mutation.key().clone(), mutation.value().clone());
  }
}
