package io.chainfs.metadata.warmup;

import io.chainfs.metadata.kv.KeyValueStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on the heap. */
final class TransientStore implements KeyValueStore {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private long appliedIndex;

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
    for (Map.Entry<byte[], byte[]> entry : entries.tailMap(startKey, true).entrySet()) {
      if (Arrays.compareUnsigned(entry.getKey(), endKey) >= 0
          || !visitor.visit(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public void write(List<Mutation> mutations, long appliedIndex) {
    mutations.forEach(
        mutation -> entries.compute(mutation.key(), (key, value) -> mutation.value()));
    this.appliedIndex = appliedIndex;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }
}
