package io.chainfs.metadata.warmup;

import io.chainfs.metadata.kv.HeapTable;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.kv.StoreSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store on the heap. */
final class TransientStore implements KeyValueStore {
  private final HeapTable entries = new HeapTable();
  private long appliedIndex;

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
    entries.scan(startKey, endKey, visitor);
  }

  @Override
  public StoreSnapshot createSnapshot() {
    return entries.createSnapshot();
  }

  @Override
  public void write(List<Mutation> mutations, long appliedIndex) {
    mutations.forEach(mutation -> entries.put(mutation.key(), mutation.value()));
    this.appliedIndex = appliedIndex;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }
}
