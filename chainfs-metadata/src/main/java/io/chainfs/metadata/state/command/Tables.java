package io.chainfs.metadata.state.command;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.audit.AuditLog;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.SnapshotScope;
import io.chainfs.metadata.state.block.BlockTable;
import io.chainfs.metadata.state.block.FileBlockIndex;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.metadata.state.deletion.RetentionTable;
import io.chainfs.metadata.state.deletion.RevokedBlocks;
import io.chainfs.metadata.state.deletion.TrashTable;
import io.chainfs.metadata.state.deletion.UnfencedDeletions;
import io.chainfs.metadata.state.event.DeferredCloses;
import io.chainfs.metadata.state.event.EventLog;
import io.chainfs.metadata.state.event.EventReader;
import io.chainfs.metadata.state.event.EventRecorder;
import io.chainfs.metadata.state.lease.LeaseTable;
import io.chainfs.metadata.state.lease.Quotas;
import io.chainfs.metadata.state.lease.WriterRecords;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.namespace.UsageTable;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.metadata.state.node.RevokedCertificates;
import io.chainfs.metadata.state.object.AccessKeyTable;
import io.chainfs.metadata.state.object.UploadTable;
import io.chainfs.metadata.state.replica.RepairIndex;
import io.chainfs.metadata.state.replica.ReplicaIndex;
import io.chainfs.metadata.state.snapshot.SnapshotItems;
import io.chainfs.metadata.state.snapshot.SnapshotTable;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.Notifications;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.protocol.ChainFsException;

/** The components of one loaded state, shared by the command and query classes. */
public final class Tables {
  public final Notifications notifications = new Notifications();
  public final AuditLog audit = new AuditLog();
  public final RecordStore records;
  public final Counters counters;
  public final SnapshotTable snapshots;
  public final SnapshotItems snapshotItems;
  public final UsageTable usage;
  public final Namespace namespace;
  public final Quotas quotas;
  public final RetentionTable retention;
  public final TrashTable trash;
  public final LeaseTable leases;
  public final WriterRecords writerRecords;
  public final NodeTable nodes;
  public final ReplicaIndex replicas;
  public final RepairIndex repairs;
  public final Quarantine quarantine;
  public final BlockTable blocks;
  public final FileBlockIndex fileBlocks;
  public final UnfencedDeletions unfencedDeletions;
  public final RevokedBlocks revokedBlocks;
  public final EventRecorder events;
  public final EventReader eventReader;
  public final UploadTable uploads;
  public final AccessKeyTable accessKeys;
  public final RevokedCertificates revokedCertificates;

  public Tables(KeyValueStore store, int cacheCapacity) {
    records = new RecordStore(store, cacheCapacity);
    counters = new Counters(records);
    snapshots = new SnapshotTable(records, counters);
    snapshotItems = new SnapshotItems(records, snapshots);
    usage = new UsageTable(records, counters, snapshots, snapshotItems);
    namespace = new Namespace(records, usage, snapshots, snapshotItems);

    retention = new RetentionTable(records);
    trash = new TrashTable(records);
    leases = new LeaseTable(records, namespace, notifications);
    writerRecords = new WriterRecords(counters, namespace);
    quotas = new Quotas(namespace, usage, leases, counters);
    nodes = new NodeTable(records, notifications);
    replicas = new ReplicaIndex(records, notifications);
    repairs = new RepairIndex(records);
    quarantine = new Quarantine(records, counters, nodes);
    blocks =
        new BlockTable(records, counters, replicas, quarantine, repairs, leases, notifications);
    fileBlocks = new FileBlockIndex(records, blocks, snapshots, snapshotItems);
    unfencedDeletions = new UnfencedDeletions(records, counters);
    revokedBlocks = new RevokedBlocks(records, counters, unfencedDeletions);
    events =
        new EventRecorder(
            new EventLog(records, counters),
            new DeferredCloses(records, namespace, counters),
            namespace,
            leases,
            counters);
    eventReader = new EventReader(events.log(), namespace, counters);
    uploads = new UploadTable(records, usage, counters);
    accessKeys = new AccessKeyTable(records);
    revokedCertificates = new RevokedCertificates(records);
  }

  /**
   * Takes an existing path other than the root out of the live tree, other than by a rename.
   * Returns the snapshots that may contain it.
   */
  SnapshotScope unlinkDeletedEntry(ResolvedPath resolved, long timeMillis) throws ChainFsException {
    DirectoryEntry entry = resolved.getLastEntry();
    SnapshotScope scope =
        snapshots.findChildScope(snapshots.findScope(entry.parentId()), entry.getFileId());
    namespace.unlinkChild(resolved.requireParent(), entry, timeMillis);
    events.recordDeletion(resolved, timeMillis);
    return scope;
  }

  /** Returns the entry of an open file that is not deleted. */
  public DirectoryEntry getEntry(OpenFile file) {
    return requireNonNull(namespace.findEntry(file.getFileId()));
  }
}
