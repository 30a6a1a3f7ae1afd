package io.chainfs.metadata.state;

import io.chainfs.metadata.kv.KeyValueStore;

/** Records a restore without revoking the leases, as release 0.3.0 does. */
public final class PreviousReleaseRestore {
  private PreviousReleaseRestore() {}

  public static void prepareStore(KeyValueStore store, long floor) {
    Tables tables = new Tables(store, 0);
    tables.counters.recordRestore(floor);
    tables.counters.storeSummary();
    tables.records.flush(store, floor);
  }
}
