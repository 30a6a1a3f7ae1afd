package io.chainfs.metadata.kv;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;

/** A store for tests and simulation that can lose a suffix of its batches in a crash. */
public final class InMemoryKeyValueStore implements KeyValueStore {
  private static final int MAX_UNSYNCED_BATCHES = 64;

  private record UndoBatch(
      List<Mutation> previousValues, long previousAppliedIndex, long previousDigest) {}

  private final HeapTable entries = new HeapTable();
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
    entries.scan(startKey, endKey, (key, value) -> visitor.visit(key.clone(), value.clone()));
  }

  @Override
  public StoreSnapshot createSnapshot() {
    return entries.createSnapshot();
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
    entries.discardSnapshots();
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
    List.copyOf(entries.getEntries().keySet()).forEach(key -> entries.put(key, null));
    source.entries.getEntries().forEach(entries::put);
    appliedIndex = source.appliedIndex;
    digest = source.digest;
    sync();
  }

  /** Returns whether both stores hold the same keys and values. */
  public boolean hasSameEntries(InMemoryKeyValueStore other) {
    return entries.getEntries().size() == other.entries.getEntries().size()
        && entries.getEntries().entrySet().stream()
            .allMatch(entry -> Arrays.equals(entry.getValue(), other.entries.get(entry.getKey())));
  }

  /** Returns the previous value. */
  private byte[] applyMutation(Mutation mutation) {
    return entries.put(
        mutation.key().clone(), mutation.value() == null ? null : mutation.value().clone());
  }
}
