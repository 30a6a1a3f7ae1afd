package io.chainfs.metadata.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.chainfs.metadata.kv.KeyValueStore;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.message.CommandResult;
import io.chainfs.metadata.message.LogEntry;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.OpenFile;
import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.StateSummary;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.metadata.state.command.CommandDispatcher;
import io.chainfs.metadata.state.command.OpenBlocks;
import io.chainfs.metadata.state.command.Reclaimer;
import io.chainfs.metadata.state.command.Tables;
import io.chainfs.metadata.state.deletion.UnfencedDeletions;
import io.chainfs.metadata.state.event.DeferredCloses;
import io.chainfs.metadata.state.event.EventReader;
import io.chainfs.metadata.state.lease.OpenFileTree;
import io.chainfs.metadata.state.namespace.DirectoryEntry;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.query.FileBlockReader;
import io.chainfs.metadata.state.query.NamespaceReader;
import io.chainfs.metadata.state.query.ObjectReader;
import io.chainfs.metadata.state.query.Prefetcher;
import io.chainfs.metadata.state.query.SnapshotLossScan;
import io.chainfs.metadata.state.query.UsageReader;
import io.chainfs.metadata.state.replica.ReplicaIndex.DeletionBatch;
import io.chainfs.metadata.state.replica.ReplicaIndex.IndexedReplica;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.metadata.state.store.HistoryTable;
import io.chainfs.metadata.state.store.StateListener;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.CheckFileResponse;
import io.chainfs.protocol.message.DeleteRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.WriterHandle;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic metadata state machine: the store's content depends only on the applied log
 * entries. Confined to one thread. After the store is replaced, a new instance must be created.
 */
public final class MetadataState implements StateView {
  /** The highest version of the stored records and of the log entries. */
  public static final int FORMAT_VERSION = VersionRange.FEATURE_LEVELS.max();

  private final int maxFormatVersion;
  private final KeyValueStore store;
  private final Tables tables;
  private final Reclaimer reclaimer;
  private final CommandDispatcher dispatcher;
  private final NamespaceReader reader;
  private final FileBlockReader blockReader;
  private final UsageReader usageReader;
  private final Prefetcher prefetcher;
  private final HistoryTable histories;
  private long appliedIndex;

  /** Loads the node records and open files. {@code cacheCapacity} is a number of records. */
  public MetadataState(KeyValueStore store, int cacheCapacity) {
    this(store, cacheCapacity, FORMAT_VERSION);
  }

  public MetadataState(KeyValueStore store, int cacheCapacity, int maxFormatVersion) {
    this.maxFormatVersion = maxFormatVersion;
    this.store = store;
    tables = new Tables(store, cacheCapacity);
    checkFormatVersion("the metadata store", tables.counters.getSummary().getFormatVersion());
    reclaimer = new Reclaimer(tables);
    dispatcher = new CommandDispatcher(tables, reclaimer);
    reader = new NamespaceReader(tables);
    blockReader = new FileBlockReader(tables, reader);
    usageReader = new UsageReader(tables, reader, blockReader);
    prefetcher = new Prefetcher(tables);
    histories = new HistoryTable(tables.records, tables.counters);
    appliedIndex = store.getAppliedIndex();
  }

  public static LogEntry parseEntry(long index, ByteString bytes) {
    try {
      return LogEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("malformed log entry at index=" + index, e);
    }
  }

  private void checkFormatVersion(String subject, int formatVersion) {
    if (formatVersion < 1 || formatVersion > maxFormatVersion) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "%s has formatVersion=%d, but this release supports formatVersion=1 to %d",
              subject,
              formatVersion,
              maxFormatVersion));
    }
  }

  /** Writes the entry's effects as one batch, notifies the listener, and returns the results. */
  public List<CommandResult> applyEntry(long index, LogEntry entry, StateListener listener) {
    checkFormatVersion("a log entry", entry.getFormatVersion());
    prefetcher.prefetchEntry(entry);
    FeatureLevel entryLevel = FeatureLevel.forNumber(entry.getFormatVersion());
    FeatureLevel previousLevel = tables.counters.getFeatureLevel();
    tables.counters.beginEntry(entry);
    histories.recordEntry(entry.getHistoryId(), appliedIndex);
    if (!previousLevel.storesUnfencedDeletions() && entryLevel.storesUnfencedDeletions()) {
      addUnknownDeletions();
    }
    tables.audit.beginEntry(index, entry.getTimeMillis());
    // A member that replays an entry of version 1 must store the same rows as the earlier release.
    if (entryLevel.countsUsage()) {
      tables.usage.startScan();
    }
    List<CommandResult> results = dispatcher.applyCommands(entry);
    tables.counters.storeSummary();
    tables.records.flush(store, index);
    appliedIndex = index;
    tables.notifications.deliverEvents(listener);
    return results;
  }

  public SnapshotView.Snapshot createSnapshot() {
    return new SnapshotView.Snapshot(
        store.createSnapshot(), getSummary(), tables.nodes.copyNodes());
  }

  public Prefetcher getPrefetcher() {
    return prefetcher;
  }

  public ObjectReader getObjectReader() {
    return new ObjectReader(tables);
  }

  public NamespaceReader getReader() {
    return reader;
  }

  public FileBlockReader getBlockReader() {
    return blockReader;
  }

  public UsageReader getUsageReader() {
    return usageReader;
  }

  public DeferredCloses getDeferredCloses() {
    return tables.events.deferredCloses();
  }

  public EventReader getEventReader() {
    return tables.eventReader;
  }

  /** Returns whether a reclaim command would make progress. */
  public boolean hasReclaimWork() {
    return tables.leases.getTree().hasDeletedFiles() || reclaimer.hasWork();
  }

  public List<String> listRevokedCertificateIds() {
    return tables.revokedCertificates.listIds();
  }

  public UnfencedDeletions getUnfencedDeletions() {
    return tables.unfencedDeletions;
  }

  @Override
  public boolean hasUnfencedDeletions() {
    return !tables.unfencedDeletions.isEmpty();
  }

  /** Records as unfenced whatever may have been deleted without an {@code UnfencedDeletion}. */
  public void addUnknownDeletions() {
    if (containsDeletedOpenFiles(UnfencedDeletions.ALL_FILES)
        || !listOpenFilesInTrash(UnfencedDeletions.ALL_FILES).isEmpty()
        || !listRevokedFileIds().isEmpty()) {
      tables.unfencedDeletions.addUnknownDeletions();
    }
  }

  /** Returns whether the inode is permanently deleted or in the trash. */
  public boolean isDeleted(long fileId) {
    ResolvedPath resolved = tables.namespace.findPath(fileId);
    return resolved == null || resolved.isInTrash();
  }

  /**
   * Returns whether the inode, or with {@code fileId} 0 any inode, is permanently deleted, and is
   * or contains an open file.
   */
  public boolean containsDeletedOpenFiles(long fileId) {
    OpenFileTree tree = tables.leases.getTree();
    return fileId == UnfencedDeletions.ALL_FILES ? tree.hasDeletedFiles() : tree.isUnlinked(fileId);
  }

  /** Lists the open files of an entry of the trash, or with {@code fileId} 0 of all entries. */
  public List<OpenFile> listOpenFilesInTrash(long fileId) {
    return tables.leases.getTree().listOpenFileIdsInTrash(fileId).stream()
        .map(tables.leases.getFiles()::get)
        .toList();
  }

  /** Lists the open files at or below an inode. */
  public List<OpenFile> listOpenFiles(long fileId) {
    return tables.leases.getTree().listOpenFileIds(fileId).stream()
        .map(tables.leases.getFiles()::get)
        .toList();
  }

  /** Lists the open files that a deletion would remove now. A refused one removes none. */
  public List<OpenFile> listDeletedOpenFiles(Caller caller, DeleteRequest request) {
    if (getOpenFiles().isEmpty()) {
      return List.of();
    }
    try {
      ResolvedPath resolved = tables.namespace.resolvePath(caller, request.getPath());
      DirectoryEntry entry = resolved.requireEntry();
      resolved.checkUnlink(caller);
      boolean refused =
          entry.isDirectory() ? !request.getRecursive() : request.getRefuseIfWritten();
      return refused || !tables.leases.getTree().containsInode(entry.getFileId())
          ? List.of()
          : listOpenFiles(entry.getFileId());
    } catch (ChainFsException e) {
      return List.of();
    }
  }

  /** Lists the inodes for which {@link #listRevokedBlocks} has a result. */
  public List<Long> listRevokedFileIds() {
    return tables.revokedBlocks.listDeletedFileIds();
  }

  /** Lists the committed open blocks that a recent delete removed, in ascending order of ID. */
  public List<BlockRecord> listRevokedBlocks(
      long deletedFileId, long startAfterBlockId, int limit) {
    return tables.revokedBlocks.listBlocks(deletedFileId, startAfterBlockId, limit);
  }

  public @Nullable BlockRecord findOpenBlock(OpenFile file, int blockIndex) {
    return OpenBlocks.load(tables, file).findBlock(blockIndex);
  }

  /** Returns the file whose live lease the caller holds. */
  public OpenFile requireLease(Caller caller, WriterHandle handle) throws ChainFsException {
    return tables.leases.requireLease(caller, handle);
  }

  public long getBlockSize(OpenFile file) {
    return tables.getEntry(file).inode().getBlockSize();
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public boolean containsEntry(long logIndex, long logTerm) {
    return logIndex <= appliedIndex && !histories.conflictsWith(logIndex, logTerm);
  }

  @Override
  public StateSummary getSummary() {
    return tables.counters.getSummary();
  }

  @Override
  public @Nullable NodeRecord getNode(long storageId) {
    return tables.nodes.findNode(storageId);
  }

  @Override
  public Collection<NodeRecord> getNodes() {
    return tables.nodes.getNodes();
  }

  @Override
  public List<NodeRecord> listVacatedLocations() {
    return tables.nodes.listVacatedLocations();
  }

  @Override
  public NavigableMap<Long, OpenFile> getOpenFiles() {
    return tables.leases.getFiles();
  }

  @Override
  public boolean isResumable(long fileId) {
    DirectoryEntry entry = tables.namespace.findEntry(fileId);
    return entry != null && !entry.inode().getWriterId().isEmpty();
  }

  @Override
  public List<OpenFile> listOpenFiles(String path) throws ChainFsException {
    ResolvedPath resolved = tables.namespace.resolvePath(Caller.getDefaultInstance(), path);
    List<OpenFile> files = new ArrayList<>(tables.leases.listStagedFiles(resolved));
    if (files.isEmpty() || resolved.exists()) {
      Optional.ofNullable(getOpenFiles().get(resolved.requireFile().getFileId()))
          .ifPresent(files::add);
    }
    return files;
  }

  @Override
  public @Nullable String getPath(long fileId) {
    FilePath path = tables.leases.findPath(fileId);
    return path == null ? null : path.toString();
  }

  @Override
  public @Nullable BlockRecord getBlock(long blockId) {
    return tables.blocks.findBlock(blockId);
  }

  @Override
  public CompletableFuture<Void> loadBlocks(List<Long> blockIds) {
    return Prefetcher.loadBlocks(tables.records, getSummary(), blockIds);
  }

  @Override
  public List<BlockRecord> listBlocks(long startBlockId, int limit) {
    return tables.blocks.listBlocks(startBlockId, limit);
  }

  @Override
  public Predicate<BlockRecord> createBlockFilter(Caller caller, String path, long directoryId)
      throws ChainFsException {
    return blockReader.createBlockFilter(caller, path, directoryId);
  }

  @Override
  public CheckFileResponse checkSnapshots(Caller caller, long directoryId, ByteString cursor) {
    return new SnapshotLossScan(tables).checkPage(caller, directoryId, cursor);
  }

  @Override
  public List<BlockRecord> listFileBlocks(
      Caller caller, String path, long trashId, int startBlockIndex, int limit)
      throws ChainFsException {
    return blockReader.listFileBlocks(caller, path, trashId, startBlockIndex, limit);
  }

  @Override
  public ReplicaLocation getLocation(ReplicaRecord replica) {
    return tables.nodes.getLocation(replica);
  }

  @Override
  public boolean hasUndeclaredOpenReplicas(long storageId) {
    return tables.blocks.listOpenReplicaIds(storageId).stream()
        .map(
            replicaId ->
                Blocks.getReplica(
                    requireNonNull(findBlockOfReplica(storageId, replicaId)), replicaId))
        .anyMatch(
            replica -> Blocks.mayHoldFlushedBytes(replica) && !Blocks.isDeclaredLost(replica));
  }

  @Override
  public long getReplicaCount(long storageId) {
    return tables.replicas.getReplicaCount(storageId);
  }

  @Override
  public @Nullable BlockRecord findBlockOfReplica(long storageId, long replicaId) {
    return tables.blocks.findBlockOfReplica(storageId, replicaId);
  }

  @Override
  public List<IndexedReplica> listReplicas(long storageId, long startAfterReplicaId, int limit) {
    return tables.replicas.listReplicas(storageId, startAfterReplicaId, limit);
  }

  @Override
  public long getRepairBacklog() {
    return tables.repairs.getBacklog();
  }

  @Override
  public long getRepairCount(int priority) {
    return tables.repairs.getBlockCount(priority);
  }

  @Override
  public List<Long> listRepairs(int priority, long startAfterBlockId, int limit) {
    return tables.repairs.listBlockIds(priority, startAfterBlockId, limit);
  }

  @Override
  public long getDeletionBacklog(long storageId) {
    return tables.replicas.getDeletionBacklog(storageId);
  }

  @Override
  public DeletionBatch listDeletions(long storageId, int limit) {
    return tables.replicas.listDeletions(storageId, limit);
  }

  @Override
  public List<QuarantineRecord> listQuarantine(
      long storageId, long startAfterReplicaId, int limit) {
    return Quarantine.listRecords(tables.records, storageId, startAfterReplicaId, limit);
  }
}
