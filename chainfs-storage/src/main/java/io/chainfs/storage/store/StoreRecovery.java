package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.NodeDirectory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.log.CheckpointHeader;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.log.LogReplay;
import io.chainfs.storage.replica.NodeState;
import io.chainfs.storage.replica.Reconciler;
import io.chainfs.storage.replica.ReplayedState;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeFactory;
import io.chainfs.storage.volume.VolumeScan;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the stores of a node: replays the logs, scans the data directories, reconciles the two, and
 * writes a checkpoint for each shard. That of shard 0 comes last and commits a format or migration.
 * Nothing that the previous state needs is changed earlier, so a crash at any step is harmless.
 *
 * <p>The checkpoints over a damaged journal wait until the leader has accepted the node, because a
 * repaired disk or a later release may be able to read it.
 */
final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

  private final StoreEnvironment environment;
  private final Settings settings;
  private final Disk journalDisk;
  private final IntFunction<EventLoop> loops;
  private final EventLoop loop;
  private final List<VolumeScan> scans;
  private final List<Shard> shards = new ArrayList<>();
  private final AtomicInteger closedShardCount = new AtomicInteger();
  private int shardCount;
  private long storageId;
  private boolean journalDamaged;

  private final class Shard {
    private final int index;
    private final EventLoop loop;
    private final ReplayedState state = new ReplayedState(environment.allocator());
    private final LogReplay replay;
    private @Nullable ShardStore store;

    Shard(int index, EventLoop loop, JournalScan journal) {
      this.index = index;
      this.loop = loop;
      replay = new LogReplay(journal.directory(), journal.fileNames(), index);
    }

    CompletableFuture<?> replayLog() {
      return call(journalDisk, directory -> replay.replayRecords(state));
    }

    /** Runs a step on this shard's loop, and continues on that of shard 0. */
    CompletableFuture<Void> runStep(Supplier<CompletableFuture<Void>> step) {
      return CompletableFuture.completedFuture(step)
          .thenComposeAsync(Supplier::get, loop)
          .whenCompleteAsync((unused, error) -> {}, StoreRecovery.this.loop);
    }

    ShardStore getStore() {
      return Objects.requireNonNull(store);
    }
  }

  /** {@code loop} is that of shard 0, on which all methods run. */
  StoreRecovery(
      StoreEnvironment environment,
      EventLoop loop,
      IntFunction<EventLoop> loops,
      int shardCountIfNew) {
    this.environment = environment;
    this.loop = loop;
    this.loops = loops;
    shardCount = shardCountIfNew;
    settings = environment.settings();
    journalDisk = environment.journalDisk();
    scans = environment.dataDisks().stream().map(VolumeScan::new).toList();
  }

  CompletableFuture<List<ReplicaStore>> openStores() {
    if (!settings.get(StoreSettings.REMOVED_VOLUMES).isEmpty()) {
      LOG.warn(
          "storage.removed.volumes has no effect. After removing a data directory, run 'chainfs admin accept-directories NODE'");
    }
    CompletableFuture<JournalScan> journalScan =
        call(journalDisk, directory -> JournalScan.scanDirectory(journalDisk, directory));
    return CompletableFuture.allOf(
            journalScan, runForEach(scans, scan -> call(scan.getDisk(), scan::scanDirectory)))
        .thenCompose(unused -> replayFirstShard(journalScan.join()))
        .thenCompose(this::discardAbandonedJournal)
        .thenCompose(
            journal ->
                replayOtherShards(journal)
                    .thenCompose(unused -> runForEach(shards, this::preallocateLog))
                    .thenCompose(unused -> restoreStores(journal))
                    .thenCompose(unused -> startStores(journal)))
        .exceptionallyCompose(this::releaseResources);
  }

  private CompletableFuture<JournalScan> replayFirstShard(JournalScan journal) {
    Shard first = new Shard(0, loop, journal);
    shards.add(first);
    return first.replayLog().thenApply(unused -> journal);
  }

  /** A start without any disk leaves the empty journal of a node that has never joined. */
  private CompletableFuture<JournalScan> discardAbandonedJournal(JournalScan journal) {
    Shard first = shards.get(0);
    boolean abandoned =
        first.replay.getLossReason().isEmpty()
            && first.state.getNodeState().clusterId().isEmpty()
            && scans.stream()
                .map(VolumeScan::getMarker)
                .anyMatch(
                    marker ->
                        !marker.clusterId().isEmpty()
                            && marker.storageId() != first.replay.getStorageId());
    if (!abandoned) {
      return CompletableFuture.completedFuture(journal);
    }
    shards.remove(0).state.releaseBuffers();
    return call(journalDisk, directory -> journal.deleteJournal())
        .thenCompose(this::replayFirstShard);
  }

  private CompletableFuture<Void> replayOtherShards(JournalScan journal) {
    Shard first = shards.get(0);
    try {
      storageId =
          StorageIdentity.resolveStorageId(
              first.replay.getStorageId(), journalDisk.getName(), scans);
    } catch (ChainFsException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    boolean formatted = storageId != 0 && !first.replay.isVersion1();
    if (first.replay.getShardCount() > 0) {
      shardCount = first.replay.getShardCount();
    } else if (formatted) {
      shardCount =
          1
              + journal.fileNames().stream()
                  .mapToInt(LogLayout::parseShardIndex)
                  .filter(index -> index >= 0)
                  .max()
                  .orElse(shardCount - 1);
    }
    journalDisk.setLogCount(shardCount);
    for (int index = 1; index < shardCount; index++) {
      shards.add(new Shard(index, loops.apply(index), journal));
      if (first.replay.isVersion1()) {
        shards.get(index).state.takeReplicas(first.state, index, shardCount);
      }
    }
    return runForEach(formatted ? listOtherShards() : List.of(), Shard::replayLog);
  }

  private CompletableFuture<?> preallocateLog(Shard shard) {
    long preallocatedBytes = settings.get(StoreSettings.JOURNAL_SIZE) / shardCount;
    long minSegmentBytes = settings.get(StoreSettings.JOURNAL_MIN_SEGMENT_SIZE);
    return call(
        journalDisk,
        directory ->
            shard.replay.preallocateSegments(journalDisk, preallocatedBytes, minSegmentBytes));
  }

  private CompletableFuture<Void> restoreStores(JournalScan journal) {
    Reconciler.JournalState journalState = classifyJournal();
    journalDamaged = journalState == Reconciler.JournalState.LOST && journal.hasJournalFiles();
    if (storageId == 0) {
      storageId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
      LOG.info("Formatting {} with storageId={}", journalDisk.getName(), storageId);
    }
    VolumeFactory factory =
        new VolumeFactory(
            loop::nanoTime,
            settings.get(StoreSettings.DISK_THREADS),
            settings.get(StoreSettings.RESERVED_SIZE));
    Volume logVolume =
        factory.createVolume(journalDisk, journal.location().deviceId(), journal.space());
    logVolume.setLogCount(shardCount);
    List<VolumeScan> rolledBackScans = scans.stream().filter(this::isRolledBack).toList();
    rolledBackScans.forEach(this::logRollback);
    VolumeSet volumes = new VolumeSet(loop, scans, rolledBackScans, factory);
    long replayedId = shards.get(0).state.getJournalId();
    long journalId = replayedId != 0 ? replayedId : loop.getRandom().nextLong(1, Long.MAX_VALUE);
    NodeDirectory journalDirectory = describeJournal(journal, journalId);
    KnownNodes knownNodes = new KnownNodes(loop, journalDisk, journal.knownNodes());
    NodeState nodeState = mergeNodeState(journalState == Reconciler.JournalState.LOST);
    Function<Shard, CompletableFuture<?>> restoration =
        shard ->
            shard.runStep(
                () -> {
                  Reconciler reconciler =
                      new Reconciler(shard.state, scans, shard.index, shardCount);
                  reconciler.reconcileState(
                      journalState, shard.replay.getSegmentNumbers(), rolledBackScans);
                  shard.store =
                      new ShardStore(
                          shard.loop,
                          environment,
                          logVolume,
                          volumes,
                          journalDirectory,
                          journal.location().separateMount(),
                          knownNodes,
                          shard.replay,
                          createOrigin(shard, nodeState),
                          nodeState,
                          createDiskCloser(environment, closedShardCount, shardCount));
                  reconciler.restoreReplicas(
                      shard.getStore().getLifecycle(), volumes.listVolumes());
                  if (isFormatRaised()) {
                    shard.getStore().enableBatchOutlines();
                  }
                  return shard
                      .getStore()
                      .commitRestoredState(
                          journalId,
                          shard.state.getVolumeSequences(),
                          shard.index == 0 && isFormatRaised(),
                          journalDamaged);
                });
    return runForEach(listOtherShards(), restoration)
        .thenCompose(unused -> runForEach(shards.subList(0, 1), restoration));
  }

  /** A marker identifies a shared directory, and unlike the journal's ID outlasts its damage. */
  private NodeDirectory describeJournal(JournalScan journal, long journalId) {
    String path = journalDisk.getName();
    boolean shared = scans.stream().anyMatch(scan -> scan.getDisk().getName().equals(path));
    return NodeDirectory.newBuilder()
        .setPath(path)
        .setFileSystemPath(journal.location().fileSystemPath())
        .setId(shared ? 0 : journalId)
        .build();
  }

  /** Static, so that the stores do not keep the scans in memory. */
  private static Supplier<CompletableFuture<Void>> createDiskCloser(
      StoreEnvironment environment, AtomicInteger closedCount, int shardCount) {
    return () ->
        closedCount.incrementAndGet() == shardCount
            ? environment.closeDisks()
            : CompletableFuture.completedFuture(null);
  }

  private Optional<String> findLossReason() {
    Shard first = shards.get(0);
    for (Shard shard : shards) {
      if (shard.replay.getLossReason().isPresent()) {
        return shard.replay.getLossReason();
      }
      if (shard.replay.getSequence() < first.state.getShardSequence(shard.index)) {
        return Optional.of("the log of shardIndex=%d has been rolled back".formatted(shard.index));
      }
    }
    return Optional.empty();
  }

  private Reconciler.JournalState classifyJournal() {
    Optional<String> lossReason = storageId == 0 ? Optional.empty() : findLossReason();
    if (lossReason.isPresent()) {
      LOG.warn("The journal in {} is lost: {}", journalDisk.getName(), lossReason.get());
      return Reconciler.JournalState.LOST;
    }
    if (getMarkerSequence() > shards.get(0).replay.getSequence()) {
      LOG.warn("The journal in {} is older than the data directories", journalDisk.getName());
      return Reconciler.JournalState.SUPERSEDED;
    }
    return Reconciler.JournalState.CURRENT;
  }

  private boolean isFormatRaised() {
    return shards.get(0).replay.isFormatRaised()
        || scans.stream().anyMatch(scan -> scan.getMarker().formatRaised());
  }

  private long getMarkerSequence() {
    return scans.stream().mapToLong(scan -> scan.getMarker().sequence()).max().orElse(0);
  }

  private NodeState mergeNodeState(boolean recordsLost) {
    NodeState merged = shards.get(0).state.getNodeState();
    String clusterId = merged.clusterId();
    for (VolumeScan scan : scans) {
      clusterId = clusterId.isEmpty() ? scan.getMarker().clusterId() : clusterId;
      merged = merged.withWitnessedEntry(scan.getMarker().witnessedLogIndex(), 0);
    }
    return merged.withRegistration(
        clusterId,
        recordsLost || shards.stream().anyMatch(shard -> shard.state.getNodeState().journalLost()));
  }

  private long getRecordedSequence(VolumeScan scan) {
    return shards.get(0).state.getVolumeSequences().getOrDefault(scan.getMarker().volumeId(), 0L);
  }

  private boolean isRolledBack(VolumeScan scan) {
    return scan.getMarker().sequence() < getRecordedSequence(scan);
  }

  private void logRollback(VolumeScan scan) {
    LOG.warn(
        "Data directory {} has been rolled back: sequence={}, expected at least {}",
        scan.getDisk().getName(),
        scan.getMarker().sequence(),
        getRecordedSequence(scan));
  }

  /** A superseded journal keeps its sequence number, which vouches for its replicas. */
  private CheckpointHeader createOrigin(Shard shard, NodeState nodeState) {
    long markerSequence = shard.index == 0 && nodeState.journalLost() ? getMarkerSequence() : 0;
    return shard.replay.createOrigin(
        storageId, shard.loop.getRandom().nextLong(), shardCount, markerSequence);
  }

  private CompletableFuture<List<ReplicaStore>> startStores(JournalScan journal) {
    List<ShardStore> stores = shards.stream().map(Shard::getStore).toList();
    return call(
            journalDisk,
            directory -> journalDamaged ? journal : journal.removeObsoleteFiles(shardCount))
        .thenCompose(
            unused ->
                runForEach(shards, shard -> shard.runStep(() -> shard.getStore().start(stores))))
        .thenApply(unused -> List.copyOf(stores));
  }

  private CompletableFuture<List<ReplicaStore>> releaseResources(Throwable error) {
    return runForEach(
            shards,
            shard ->
                shard.runStep(
                    () -> {
                      shard.state.releaseBuffers();
                      if (shard.store != null) {
                        shard.store.stop(ChainFsException.from(error));
                      }
                      return CompletableFuture.completedFuture(null);
                    }))
        .thenCompose(unused -> environment.closeDisks())
        .thenComposeAsync(unused -> CompletableFuture.failedFuture(error), loop);
  }

  private List<Shard> listOtherShards() {
    return shards.subList(1, shards.size());
  }

  private static <T> CompletableFuture<Void> runForEach(
      List<T> items, Function<T, CompletableFuture<?>> operation) {
    return CompletableFuture.allOf(
        items.stream().map(operation).toArray(CompletableFuture<?>[]::new));
  }

  private <T> CompletableFuture<T> call(Disk disk, Disk.Operation<T> operation) {
    return disk.call(loop, Disk.Queue.WRITE, operation)
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(Volume.createDiskError(disk, error)));
  }
}
