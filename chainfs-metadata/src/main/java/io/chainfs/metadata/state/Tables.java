package io.chainfs.metadata.state;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.audit.AuditLog;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.OpenFile;

/** The components of one loaded state, shared by the command and query classes. */
final class Tables {
  final Notifications notifications = new Notifications();
  final AuditLog audit = new AuditLog();
  final RecordStore records;
  final Counters counters;
  final UsageTable usage;
  final Namespace namespace;
  final Quotas quotas;
  final RetentionTable retention;
  final TrashTable trash;
  final LeaseTable leases;
  final NodeTable nodes;
  final ReplicaIndex replicas;
  final RepairIndex repairs;
  final Quarantine quarantine;
  final BlockTable blocks;
  final FileBlockIndex fileBlocks;
  final RevokedBlocks revokedBlocks;

  Tables(KeyValueStore store, int cacheCapacity) {
    records = new RecordStore(store, cacheCapacity);
    counters = new Counters(records);
    usage = new UsageTable(records);
    namespace = new Namespace(records, usage);
    quotas = new Quotas(namespace, usage);
    retention = new RetentionTable(records);
    trash = new TrashTable(records);
    leases = new LeaseTable(records, namespace, notifications);
    nodes = new NodeTable(records, notifications);
    replicas = new ReplicaIndex(records, notifications);
    repairs = new RepairIndex(records);
    quarantine = new Quarantine(records, counters, nodes);
    blocks =
        new BlockTable(records, counters, replicas, quarantine, repairs, leases, notifications);
    fileBlocks = new FileBlockIndex(records, blocks);
    revokedBlocks = new RevokedBlocks(records, counters);
  }

  /** Returns the entry of an open file that is not deleted. */
  DirectoryEntry getEntry(OpenFile file) {
    return requireNonNull(namespace.findEntry(file.getFileId()));
  }
}
