package io.chainfs.metadata.state;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.message.StartRecoveryCommand;
import io.chainfs.metadata.state.command.CommandDispatcher;
import io.chainfs.metadata.state.command.Reclaimer;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.Revocations;
import java.util.List;
import java.util.Set;

/**
 * Separates a restored offline store from the history that the restore discards. The two share no
 * identifier, registration, lease, open block, queued deletion, token key, access key or multipart
 * upload.
 */
public final class RestorePreparation {
  private RestorePreparation() {}

  /** Returns the users whose access keys {@link #prepareStore} would delete. */
  public static List<String> listAccessKeyUsers(KeyValueStore store) {
    return new Tables(store, 0)
        .accessKeys.listAllKeys().stream().map(AccessKey::getUser).distinct().sorted().toList();
  }

  /**
   * Raises the store to the current feature level. {@code floor} becomes the applied index and the
   * value of every identifier counter, except that block IDs continue from {@code blockFloor}, and
   * {@code nodes} add or replace node records.
   *
   * @param sourceOutdated whether the discarded history is known to have later entries
   */
  public static void prepareStore(
      KeyValueStore store,
      long floor,
      long blockFloor,
      List<NodeRecord> nodes,
      boolean sourceOutdated,
      ByteString tokenKey,
      long timeMillis) {
    new MetadataState(store, 0)
        .applyEntry(
            store.getAppliedIndex() + 1,
            LogEntry.newBuilder()
                .setFormatVersion(MetadataState.FORMAT_VERSION)
                .setTimeMillis(timeMillis)
                .build(),
            new StateListener() {});
    Tables tables = new Tables(store, 0);
    tables.counters.recordRestore(floor);
    tables.counters.recordBlockFloor(blockFloor);
    tables.counters.setRestoreSourceOutdated(sourceOutdated);
    tables.nodes.recordRestore(floor, nodes);
    tables.unfencedDeletions.addRestore();
    LogEntry.Builder entry =
        LogEntry.newBuilder()
            .setTimeMillis(timeMillis)
            .addCommands(Command.newBuilder().setAnnounceTokenKey(tokenKey))
            .addCommands(Command.newBuilder().setActivateTokenKey(tokenKey));
    tables.leases.getFiles().values().forEach(file -> entry.addCommands(createRevocation(file)));
    // Only the revocation of a deleted file can fail, and reclamation ends that lease.
    CommandDispatcher dispatcher = new CommandDispatcher(tables, new Reclaimer(tables));
    dispatcher.applyCommands(entry.build());
    // The discarded history may have deleted a key, or replaced a part under the same ETag.
    tables.accessKeys.removeAllKeys();
    while (!tables.uploads.listExpiredUploads(tables.namespace, 0, 1).isEmpty()) {
      dispatcher.applyCommands(
          entry.clearCommands().addCommands(Command.newBuilder().setExpireUploads(0)).build());
    }
    dropCopyTargets(tables);
    // Inventory comparison quarantines these replicas, which the discarded history may count.
    tables.nodes.getNodes().forEach(node -> tables.replicas.clearDeletions(node.getStorageId()));
    tables.counters.storeSummary();
    tables.records.flush(store, floor);
  }

  /** Follows {@link #prepareStore}, and omits the IDs beyond the table's limit. */
  public static void addRevocations(KeyValueStore store, List<String> certificateIds)
      throws ChainFsException {
    Tables tables = new Tables(store, 0);
    Set<String> storedIds = Set.copyOf(tables.revokedCertificates.listIds());
    tables.revokedCertificates.addIds(
        certificateIds.stream()
            .filter(id -> !storedIds.contains(id))
            .limit(Revocations.MAX_SHARED_COUNT - storedIds.size())
            .toList());
    tables.records.flush(store, store.getAppliedIndex());
  }

  /**
   * Follows {@link #prepareStore}. The slewed clock would otherwise lag by the age of the source.
   *
   * @param timeMillis a time that the clocks of several machines confirm
   */
  public static void advanceSlewedTime(KeyValueStore store, long timeMillis) {
    Tables tables = new Tables(store, 0);
    tables.counters.setSlewedTime(
        Math.max(timeMillis, tables.counters.getSummary().getSlewedTimeMillis()));
    tables.counters.storeSummary();
    tables.records.flush(store, store.getAppliedIndex());
  }

  private static void dropCopyTargets(Tables tables) {
    for (int priority = 0; priority < Limits.REPLICA_COUNT; priority++) {
      for (long blockId : tables.repairs.listBlockIds(priority, 0, Integer.MAX_VALUE)) {
        BlockRecord block = tables.blocks.getBlock(blockId);
        List<ReplicaRecord> replicas =
            block.getReplicasList().stream()
                .filter(replica -> replica.getState() != ReplicaState.REPLICA_COPY_TARGET)
                .toList();
        tables.blocks.updateBlock(
            block.toBuilder().clearReplicas().addAllReplicas(replicas).build());
      }
    }
  }

  private static Command.Builder createRevocation(OpenFile file) {
    return Command.newBuilder()
        .setStartRecovery(
            StartRecoveryCommand.newBuilder()
                .setSupersededStamp(file.getRecoveryStamp())
                .setHandle(
                    WriterHandle.newBuilder()
                        .setFileId(file.getFileId())
                        .setLeaseEpoch(file.getLeaseEpoch())));
  }
}
