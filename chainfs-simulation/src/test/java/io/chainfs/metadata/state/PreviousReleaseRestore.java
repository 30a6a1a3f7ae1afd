package io.chainfs.metadata.state;

import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.state.command.CommandDispatcher;
import io.chainfs.metadata.state.command.Reclaimer;
import io.chainfs.metadata.state.command.Tables;
import java.util.List;

/** Records a restore as earlier releases do, which keep the IDs of open blocks. */
public final class PreviousReleaseRestore {
  private PreviousReleaseRestore() {}

  /** Release 0.3.0 revokes no lease. */
  public static void prepareStore(KeyValueStore store, long floor) {
    Tables tables = new Tables(store, 0);
    tables.counters.recordRestore(floor);
    tables.counters.storeSummary();
    tables.records.flush(store, floor);
  }

  /** Release 0.4.0 also ends the registrations, and starts lease recoveries at feature level 4. */
  public static void prepareStoreWithRecoveries(KeyValueStore store, long floor) {
    Tables tables = new Tables(store, 0);
    tables.counters.recordRestore(floor);
    tables.nodes.recordRestore(floor, List.of());
    tables.unfencedDeletions.addRestore();
    LogEntry.Builder entry = LogEntry.newBuilder();
    for (OpenFile file : tables.leases.getFiles().values()) {
      entry
          .addCommandsBuilder()
          .getStartRecoveryBuilder()
          .getHandleBuilder()
          .setFileId(file.getFileId())
          .setLeaseEpoch(file.getLeaseEpoch());
    }
    new CommandDispatcher(tables, new Reclaimer(tables)).applyCommands(entry.build());
    tables.counters.storeSummary();
    tables.records.flush(store, floor);
  }
}
