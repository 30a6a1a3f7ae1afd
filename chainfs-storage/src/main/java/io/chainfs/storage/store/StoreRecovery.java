package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.log.CheckpointHeader;
import io.chainfs.storage.log.LogLayout;
import io.chainfs.storage.log.LogReplay;
import io.chainfs.storage.replica.NodeState;
import io.chainfs.storage.replica.Reconciler;
import io.chainfs.storage.replica.ReplayedState;
import io.chainfs.storage.volume.KnownDirectories;
import io.chainfs.storage.volume.StartTime;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeFactory;
import io.chainfs.storage.volume.VolumeMarker;
import io.chainfs.storage.volume.VolumeScan;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the stores of a node: replays the logs, scans the data directories, reconciles the two, and
 * writes a checkpoint for each shard. That of shard 0 comes last and commits a format or migration.
 * Nothing that the previous state needs is changed earlier, so a crash at any step is harmless.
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
  private final StartTime startTime;
  private int shardCount;
  private long storageId;
  private Map<Long, String> pathsByVolumeId = Map.of();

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
    startTime =
        new StartTime(
            Stream.concat(Stream.of(journalDisk), environment.dataDisks().stream())
                .distinct()
                .toList());
  }

  CompletableFuture<List<ReplicaStore>> openStores() {
    CompletableFuture<JournalScan> journalScan =
        call(journalDisk, directory -> JournalScan.scanDirectory(journalDisk, directory));
    return CompletableFuture.allOf(
            journalScan, runForEach(scans, scan -> call(scan.getDisk(), scan::scanDirectory)))
        .thenCompose(unused -> replayFirstShard(discardStaleDeclarations(journalScan.join())))
        .thenCompose(this::discardAbandonedJournal)
        .thenCompose(
            mounts ->
                replayOtherShards(mounts)
                    .thenCompose(unused -> runForEach(shards, this::preallocateLog))
                    .thenCompose(unused -> restoreStores(mounts))
                    .thenCompose(unused -> startStores(mounts.journal())))
        .exceptionallyCompose(this::releaseResources);
  }

  private JournalScan discardStaleDeclarations(JournalScan journal) {
    startTime.advanceTo(journal.startNanos());
    scans.forEach(scan -> startTime.advanceTo(scan.getStartNanos()));
    scans.forEach(scan -> scan.discardStaleDeclaration(startTime));
    return journal.discardStaleDeclaration(journalDisk, startTime);
  }

  private CompletableFuture<MountCheck> replayFirstShard(JournalScan journal) {
    Shard first = new Shard(0, loop, journal);
    shards.add(first);
    return first
        .replayLog()
        .thenApply(
            unused ->
                new MountCheck(journalDisk.getName(), journal, first.replay, first.state, scans));
  }

  private CompletableFuture<MountCheck> discardAbandonedJournal(MountCheck mounts) {
    if (!mounts.isJournalAbandoned() || !mounts.journal().isDeclaredReplaced()) {
      return CompletableFuture.completedFuture(mounts);
    }
    shards.remove(0).state.releaseBuffers();
    return call(journalDisk, directory -> mounts.journal().deleteJournal())
        .thenCompose(this::replayFirstShard);
  }

  private CompletableFuture<Void> replayOtherShards(MountCheck mounts) {
    JournalScan journal = mounts.journal();
    Shard first = shards.get(0);
    try {
      storageId = mounts.checkDirectories(settings.get(StoreSettings.REMOVED_VOLUMES));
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
    long minBytes = settings.get(StoreSettings.JOURNAL_SIZE) / shardCount;
    return call(journalDisk, directory -> shard.replay.preallocateSegments(journalDisk, minBytes));
  }

  private CompletableFuture<Void> restoreStores(MountCheck mounts) {
    JournalScan journal = mounts.journal();
    MountCheck.Result mountResult = mounts.createResult();
    Reconciler.JournalState journalState = classifyJournal();
    if (storageId == 0) {
      storageId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
      LOG.info("Formatting {} with storageId={}", journalDisk.getName(), storageId);
    }
    VolumeFactory factory =
        new VolumeFactory(
            loop::nanoTime,
            settings.get(StoreSettings.DISK_THREADS),
            settings.get(StoreSettings.RESERVED_SIZE));
    Volume logVolume = factory.createVolume(journalDisk, journal.deviceId(), journal.space());
    logVolume.setLogCount(shardCount);
    VolumeSet volumes = new VolumeSet(loop, scans, factory, startTime);
    pathsByVolumeId = volumes.getPathsByVolumeId();
    NodeState nodeState = mergeNodeState(journalState == Reconciler.JournalState.LOST);
    List<VolumeScan> rolledBackScans = scans.stream().filter(mounts::isRolledBack).toList();
    rolledBackScans.forEach(this::logRollback);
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
                          startTime,
                          shard.replay,
                          createOrigin(shard, nodeState),
                          nodeState,
                          createDiskCloser(environment, closedShardCount, shardCount));
                  reconciler.restoreReplicas(
                      shard.getStore().getLifecycle(), volumes.listVolumes());
                  return shard.getStore().commitRestoredState(mountResult);
                });
    return runForEach(listOtherShards(), restoration)
        .thenCompose(unused -> runForEach(shards.subList(0, 1), restoration));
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

  private void logRollback(VolumeScan scan) {
    VolumeMarker marker = scan.getMarker();
    long recordedSequence = shards.get(0).state.getVolumeSequence(marker.volumeId());
    LOG.warn(
        "Data directory {} has been rolled back: sequence={}, expected at least {}",
        scan.getDisk().getName(),
        marker.sequence(),
        recordedSequence);
  }

  /** A superseded journal keeps its sequence number, which vouches for its replicas. */
  private CheckpointHeader createOrigin(Shard shard, NodeState nodeState) {
    long markerSequence = shard.index == 0 && nodeState.journalLost() ? getMarkerSequence() : 0;
    return shard.replay.createOrigin(
        storageId, shard.loop.getRandom().nextLong(), shardCount, markerSequence);
  }

  private CompletableFuture<List<ReplicaStore>> startStores(JournalScan journal) {
    List<ShardStore> stores = shards.stream().map(Shard::getStore).toList();
    List<Disk> declared =
        scans.stream()
            .filter(VolumeScan::isDeclaredReplaced)
            .map(VolumeScan::getDisk)
            .filter(disk -> !disk.getName().equals(journalDisk.getName()))
            .collect(Collectors.toCollection(ArrayList::new));
    if (journal.isDeclaredReplaced()) {
      declared.add(journalDisk);
    }
    stores
        .get(0)
        .setDeclarationTimes(
            LongStream.concat(
                    LongStream.of(journal.declarationNanos())
                        .filter(unused -> journal.isDeclaredReplaced()),
                    scans.stream()
                        .filter(VolumeScan::isDeclaredReplaced)
                        .mapToLong(VolumeScan::getDeclarationNanos))
                .boxed()
                .toList());
    // A node that may displace another needs its declaration until the leader has accepted it.
    if (stores.get(0).getClusterId().isEmpty()) {
      stores
          .get(0)
          .retainDeclarations(
              List.copyOf(declared),
              journal.isDeclaredReplaced()
                  && scans.stream().allMatch(VolumeScan::isDeclaredReplaced));
      declared.clear();
    } else if (journal.hasJournalFiles() && declared.remove(journalDisk)) {
      stores.get(0).retainDeclarations(List.of(journalDisk), true);
    }
    return call(journalDisk, directory -> journal.removeObsoleteFiles(shardCount))
        .thenCompose(
            unused ->
                runForEach(shards, shard -> shard.runStep(() -> shard.getStore().start(stores))))
        .thenCompose(unused -> runForEach(declared, this::removeDeclaration))
        .thenCompose(unused -> stores.get(0).recordStart())
        .thenCompose(
            unused ->
                call(
                    journalDisk,
                    directory ->
                        new VolumePaths(journal.fileNames())
                            .createFiles(directory, pathsByVolumeId)))
        .thenApply(unused -> List.copyOf(stores));
  }

  /** A data directory that had a marker was not formatted on this declaration. */
  private CompletableFuture<?> removeDeclaration(Disk disk) {
    boolean wasFormatted =
        !disk.getName().equals(journalDisk.getName())
            && scans.stream().anyMatch(scan -> scan.getDisk().equals(disk) && scan.hasMarker());
    return call(
        disk,
        wasFormatted ? KnownDirectories::deleteDeclaration : KnownDirectories::removeDeclaration);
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
