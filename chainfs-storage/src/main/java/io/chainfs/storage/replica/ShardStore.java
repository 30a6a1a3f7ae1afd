package io.chainfs.storage.replica;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.disk.RetryableIoException;
import io.chainfs.storage.log.CheckpointHeader;
import io.chainfs.storage.log.Checkpointer;
import io.chainfs.storage.log.LogReplay;
import io.chainfs.storage.log.RecordHandler;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.replica.StoredReplica.Health;
import io.chainfs.storage.stall.StallHistory;
import io.chainfs.storage.volume.JournalMonitor;
import io.chainfs.storage.volume.ReplicaFileName;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReplicaStore} of one shard. It connects the log, the compactor and the volumes. */
final class ShardStore implements ReplicaStore, SegmentedLog.Listener, StoredReplica.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStore.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private final Settings settings;
  private final MeterRegistry meters;
  private final Volume logVolume;
  private final VolumeSet volumes;
  private final Supplier<CompletableFuture<Void>> diskCloser;
  private final long storageId;
  private final int shardCount;
  private final SegmentedLog log;
  private final Checkpointer checkpointer;
  private final NodeStateRecorder nodeState;
  private final LogResidents residents;
  private final PagePool pages;
  private final JournalBudget journalBudget;
  private final Compactor compactor;
  private final ReplicaReader reader;
  private final ReplicaIndex index;
  private final SaturationSignal signal;
  private final BooleanSupplier logBudget;
  private final StoreMetrics metrics;
  private final Map<VolumePartition, Scrubber> scrubbers = new LinkedHashMap<>();
  private final @Nullable JournalMonitor journalMonitor;

  private final UnavailableReplicas unavailableReplicas;
  private @Nullable Listener listener;
  private @Nullable ChainFsException stopCause;
  private @Nullable CompletableFuture<Void> closed;
  private boolean started;

  /**
   * @param diskCloser called once by each shard, when it needs the disks no longer
   */
  ShardStore(
      EventLoop loop,
      StoreEnvironment environment,
      Volume logVolume,
      VolumeSet volumes,
      LogReplay replay,
      CheckpointHeader origin,
      NodeState initialState,
      Supplier<CompletableFuture<Void>> diskCloser) {
    this.loop = loop;
    this.logVolume = logVolume;
    this.volumes = volumes;
    this.diskCloser = diskCloser;
    allocator = environment.allocator();
    settings = environment.settings();
    meters = environment.meters();
    storageId = origin.storageId();
    shardCount = origin.shardCount();
    log = new SegmentedLog(loop, logVolume, replay, origin, this, meters);
    checkpointer =
        new Checkpointer(
            loop, logVolume.getDisk(), log, this::writeState, this::onLogError, meters);
    nodeState = new NodeStateRecorder(loop, log, storageId, volumes, initialState);
    long cacheBytes = settings.get(StoreSettings.CACHE_SIZE) / shardCount;
    residents = new LogResidents(loop::nanoTime, cacheBytes);
    pages = new PagePool(loop, logVolume.getDisk(), cacheBytes);
    journalBudget =
        new JournalBudget(
            logVolume, log, residents, settings.get(StoreSettings.JOURNAL_MAX_SIZE), shardCount);
    compactor =
        new Compactor(
            loop,
            log,
            residents,
            new Relocator(loop, logVolume, journalBudget),
            journalBudget,
            settings.get(StoreSettings.REWRITE_DELAY));
    reader =
        new ReplicaReader(
            loop, allocator, logVolume, storageId, settings.get(StoreSettings.CACHE_BYPASS));
    index = new ReplicaIndex(loop, volumes, this::createPartition);
    signal = new SaturationSignal(() -> notifyListener(Listener::onSaturationEnded));
    logBudget = log::isSaturated;
    journalMonitor =
        log.getLayout().shardIndex() == 0
            ? new JournalMonitor(loop, logVolume, this::onLogError)
            : null;

    unavailableReplicas =
        new UnavailableReplicas(
            loop,
            log.getEncoder(),
            checkpointer::requestCheckpoint,
            replica -> notifyListener(target -> target.onReplicaRestored(replica)));
    metrics = new StoreMetrics(meters, log.getLayout().shardIndex());
    metrics.addGauge("chainfs.storage.replicas", index::countReplicas);
    metrics.addGauge("chainfs.storage.damaged.replicas", unavailableReplicas::countReplicas);
    metrics.addGauge(
        "chainfs.storage.background.percent",
        () -> Math.round(100 * logVolume.getQueue().getBackgroundShare()));
    metrics.addGauge("chainfs.storage.cached.bytes", residents::getCachedBytes);
    metrics.addGauge("chainfs.storage.journal.live.bytes", residents::getLoggedBytes);
    metrics.addGauge("chainfs.storage.journal.size.bytes", log.getSegments()::getAllocatedBytes);
    metrics.addGauge(
        "chainfs.storage.buffered.bytes", () -> sumPartitions(VolumePartition::getDirectBytes));
  }

  private VolumePartition createPartition(Volume volume) {
    int partitionCount = shardCount * volumes.listVolumes().size();
    VolumePartition partition =
        new VolumePartition(
            volume,
            new FileWriteQueue(
                loop,
                volume,
                storageId,
                settings.get(StoreSettings.CACHE_BYPASS),
                compactor::isUrgent,
                meters),
            new FileDeletionQueue(loop, volume),
            compactor,
            signal,
            StoreSettings.getPartitionBufferBytes(settings, partitionCount));
    Scrubber scrubber = new Scrubber(loop, partition, settings, partitionCount, meters);
    scrubbers.put(partition, scrubber);
    if (started) {
      startPartition(partition, scrubber);
    }
    return partition;
  }

  private void startPartition(VolumePartition partition, Scrubber scrubber) {
    scrubber.start();
    partition.getDeletionQueue().setEnabled(true);
    partition.getVolume().addFailureListener(loop, cause -> onVolumeFailed(partition, cause));
    partition
        .getVolume()
        .addRestoreListener(
            loop,
            () -> {
              partition.getWriteQueue().resumeWrites();
              partition.getDeletionQueue().setEnabled(stopCause == null);
              scrubber.resumeReading();
              unavailableReplicas.recordRestoration();
            });
  }

  /**
   * Adds a replica from the log, and logs again the bytes that have no durable address.
   *
   * @param volume null if it has no file
   */
  void restoreReplica(
      ReplayedState.ReplayedReplica replayed, @Nullable Volume volume, Health health) {
    ReplicaContent content = replayed.content;
    VolumePartition partition =
        volume != null
            ? index.getPartition(volume)
            : index
                .choosePartition(0)
                .orElseGet(
                    () ->
                        index.getPartition(
                            volumes.listVolumes().stream()
                                .filter(candidate -> !candidate.isFailed())
                                .findFirst()
                                .orElseThrow()));
    log.retainExtents(content.extents);
    ReplicaWriter writer =
        createWriter(
            new StoredReplica(this, partition, replayed.name, health),
            content,
            volume != null || content.fileLength > 0);
    if (addRestoredReplica(writer.getReplica(), false)) {
      writer.sync();
      writer.updateState();
      writer.requestRewrite(replayed.writeInterrupted ? content.recordedLength : 0);
    }
  }

  /** Adds a finalized replica, or removes a file. */
  void restoreFile(ReplicaFileName name, Volume volume, Health health, boolean deleted) {
    StoredReplica existing = index.get(name.replicaId());
    // The deletion of a second file of one instance would be logged as that of the instance.
    if (existing == null || existing.getName().instanceId() != name.instanceId()) {
      addRestoredReplica(
          new StoredReplica(this, index.getPartition(volume), name, health), deleted);
    }
  }

  private boolean addRestoredReplica(StoredReplica replica, boolean deleted) {
    if (deleted || index.get(replica.getReplicaId()) != null) {
      discardReplica(replica);
      return false;
    }
    replica.addToPartition();
    if (replica.getHealth() != Health.INTACT) {
      unavailableReplicas.addAtStart(replica);
    }
    return true;
  }

  /** Completes when a restart would find the restored state, and no longer the previous one. */
  CompletableFuture<Void> commitRestoredState() {
    return checkpointer
        .writeCheckpoint()
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(stopCause == null ? error : stopCause));
  }

  /** Starts the background work, after every shard has committed its restored state. */
  CompletableFuture<Void> start(List<ShardStore> stores) {
    volumes.listVolumes().forEach(index::getPartition);
    started = true;
    scrubbers.forEach(this::startPartition);
    unavailableReplicas.setVerificationEnabled(true);
    runMaintenance();
    LOG.info(
        "Opened shardIndex={} of storageId={} with replicaCount={}",
        stores.indexOf(this),
        storageId,
        index.countReplicas());
    return stores.indexOf(this) == 0
        ? nodeState.startRecording(stores.stream().skip(1).map(store -> store.log).toList())
        : CompletableFuture.completedFuture(null);
  }

  private void runMaintenance() {
    if (stopCause != null) {
      return;
    }
    loop.schedule(MAINTENANCE_INTERVAL, this::runMaintenance);
    if (journalMonitor != null && logVolume.isFailed()) {
      journalMonitor.checkDirectory();
    }
    volumes.checkBlockedWrites();
    for (VolumePartition partition : List.copyOf(index.getPartitions())) {

      if (!partition.acceptsBytes(1)) {
        partition.getVolume().refreshSpace(loop);
        if (partition.getWriteQueue().hasRewrites()) {
          listWriters(partition).forEach(writer -> index.tryMoveReplica(writer, 0));
        }
      }
    }
    if (log.getSegments().getAllocatedBytes() > log.getLayout().minBytes()
        || log.isOutOfSpace()
        || logVolume.getAvailableBytes() == 0) {
      logVolume.refreshSpace(loop);
    }
    compactor.runCompaction();
    if (compactor.isOverLimit()) {
      log.recordStall();
    }
    log.getSegments().deleteSurplus(journalBudget::getRoomBytes);
    signal.checkBudgets();
    metrics.publishValues();
  }

  private List<ReplicaWriter> listWriters(VolumePartition partition) {
    return residents.getWriters().stream()
        .filter(writer -> writer.getReplica().getPartition() == partition)
        .toList();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
    ChainFsException cause = stopCause;
    if (cause != null) {
      notifyListener(target -> target.onStoreFailed(cause));
    }
  }

  private void notifyListener(Consumer<Listener> event) {
    loop.execute(
        () -> {
          if (listener != null && closed == null) {
            event.accept(listener);
          }
        });
  }

  @Override
  public long getStorageId() {
    return storageId;
  }

  @Override
  public String getClusterId() {
    return nodeState.getState().clusterId();
  }

  @Override
  public long getDurableSequence() {
    return log.getDurableSequence();
  }

  @Override
  public boolean isJournalLost() {
    return nodeState.getState().journalLost() || nodeState.isSuperseded();
  }

  @Override
  public long getSupersedingSequence() {
    return nodeState.isSuperseded() && !nodeState.getState().journalLost()
        ? nodeState.getMarkerSequence()
        : 0;
  }

  @Override
  public boolean isJournalAvailable() {
    return !logVolume.isFailed();
  }

  @Override
  public CompletableFuture<Void> completeRegistration(String clusterId, long minimumSequence) {
    return nodeState.completeRegistration(clusterId, minimumSequence);
  }

  @Override
  public long getWitnessedLogIndex() {
    return nodeState.getDurableState().witnessedLogIndex();
  }

  @Override
  public long getWitnessedLogTerm() {
    return nodeState.getDurableState().witnessedLogTerm();
  }

  @Override
  public CompletableFuture<Void> recordWitnessedLogIndex(long logIndex, long logTerm) {
    return nodeState.recordState(nodeState.getState().withWitnessedEntry(logIndex, logTerm));
  }

  @Override
  public @Nullable Replica getReplica(long replicaId) {
    return index.get(replicaId);
  }

  @Override
  public Replica createReplica(long replicaId, long blockId, long stamp) throws ChainFsException {
    requireRunning();
    requireLogSpace();
    VolumePartition partition =
        index
            .choosePartition(0)
            .orElseThrow(
                () ->
                    new ChainFsException(
                        ErrorCode.NO_SPACE,
                        "all data directories of storageId=%d are full or blocked"
                            .formatted(storageId)));
    ReplicaFileName name =
        ReplicaFileName.createOpen(replicaId, blockId, loop.getRandom().nextLong());
    StoredReplica replica = new StoredReplica(this, partition, name, Health.INTACT);
    if (index.get(replicaId) != null) {
      throw replica.createError(ErrorCode.INVALID_ARGUMENT, "already exists");
    }
    if (Shards.getShardIndex(blockId, shardCount) != log.getLayout().shardIndex()) {
      throw replica.createError(ErrorCode.INVALID_ARGUMENT, "belongs to another shard");
    }
    createWriter(replica, new ReplicaContent(allocator, stamp), false).recordCreation();
    replica.addToPartition();
    return replica;
  }

  private ReplicaWriter createWriter(
      StoredReplica replica, ReplicaContent content, boolean hasFile) {
    content.buffer.attachPool(pages);
    ReplicaWriter writer = new ReplicaWriter(loop, log, residents, replica, content, hasFile);
    replica.setWriter(writer);
    residents.add(writer);
    return writer;
  }

  @Override
  public CompletableFuture<Void> deleteReplica(long replicaId) {
    if (stopCause != null) {
      return CompletableFuture.failedFuture(stopCause);
    }
    StoredReplica replica = index.get(replicaId);
    if (replica != null) {
      replica.removeFromPartition();
      unavailableReplicas.remove(replica);
      discardReplica(replica);
    }
    return log.sync();
  }

  private void discardReplica(StoredReplica replica) {
    log.getEncoder().deleteReplica(replica.getName().instanceId());
    ReplicaWriter writer = replica.getWriter();
    VolumePartition partition = replica.getPartition();
    if ((writer == null || !writer.canMove())
        && volumes.listVolumes().contains(partition.getVolume())) {
      partition.getDeletionQueue().add(replica);
    }
    if (writer != null) {
      residents.remove(writer);
    }
    replica.markDeleted();
  }

  @Override
  public List<Replica> listReplicas(long startAfterReplicaId, int limit) {
    return index.listReplicas(startAfterReplicaId, limit);
  }

  @Override
  public List<Replica> listOpenReplicas() {
    return residents.getWriters().stream()
        .<Replica>map(ReplicaWriter::getReplica)
        .filter(replica -> !replica.isSealed())
        .toList();
  }

  @Override
  public List<Replica> listUnavailableReplicas() {
    return unavailableReplicas.listReplicas();
  }

  @Override
  public void scrubReplica(long replicaId) {
    StoredReplica replica = index.get(replicaId);
    if (replica != null) {
      Objects.requireNonNull(scrubbers.get(replica.getPartition())).addSuspect(replicaId);
    }
  }

  @Override
  public boolean isLogSaturated() {
    return signal.isSaturated(logBudget);
  }

  @Override
  public StallHistory getStallHistory() {
    return log.getStallHistory();
  }

  @Override
  public void collectLoad(NodeLoad.Builder load) {
    List<Volume> all = volumes.listVolumes();
    load.setCapacityBytes(volumes.sumByDevice(Volume::getCapacityBytes));
    load.setAvailableBytes(log.isOutOfSpace() ? 0 : volumes.sumByDevice(Volume::getAvailableBytes));
    load.setUsedBytes(
        sumPartitions(VolumePartition::getFinalizedBytes)
            + residents.getWriters().stream()
                .mapToLong(writer -> writer.getReplica().getStoredLength())
                .sum());
    load.setReplicaCount(index.countReplicas());
    load.setFailedDiskCount((int) all.stream().filter(Volume::isFailed).count());
    load.setRestorationCount(unavailableReplicas.getRestorationCount());
    log.collectLoad(load);
    load.setBulkWriteMicros(
        index.getPartitions().stream()
            .mapToLong(partition -> partition.getWriteQueue().collectBulkWriteNanos() / 1000)
            .max()
            .orElse(0));
    // A node whose data disks are all blocked counts as slow, so that its chains leave.
    long blockedNanos = volumes.checkBlockedWrites();
    load.setSyncLatencyMicros(Math.max(load.getSyncLatencyMicros(), blockedNanos / 1000));
    all.forEach(volume -> volume.refreshSpace(loop));
    if (journalMonitor != null) {
      journalMonitor.checkDirectory();
    }
  }

  private long sumPartitions(ToLongFunction<VolumePartition> value) {
    return index.getPartitions().stream().mapToLong(value).sum();
  }

  @Override
  public void requireRunning() throws ChainFsException {
    if (stopCause != null) {
      throw stopCause;
    }
  }

  @Override
  public void admitAppend(ReplicaWriter writer, VolumePartition partition, int byteCount)
      throws ChainFsException {
    requireLogSpace();
    if (!partition.acceptsBytes(writer.mayUseReserve() ? 0 : byteCount)
        && !index.tryMoveReplica(writer, byteCount)) {
      partition.getVolume().refreshSpace(loop);
      throw partition.createRefusal();
    }
  }

  private void requireLogSpace() throws ChainFsException {
    ChainFsException failure = logVolume.getFailure();
    if (failure != null) {
      throw failure;
    }
    if (log.isOutOfSpace()) {
      throw logVolume.createNoSpaceError();
    }
  }

  @Override
  public void startRead(StoredReplica replica, ReplicaRead.Request request) {
    reader.startRead(replica, request);
  }

  @Override
  public void onReplicaUnavailable(StoredReplica replica) {
    unavailableReplicas.add(replica);
    notifyListener(target -> target.onReplicaUnavailable(replica));
  }

  @Override
  public void onDamageConfirmed(StoredReplica replica) {
    unavailableReplicas.confirmDamage(replica);
  }

  @Override
  public void onBatchDurable() {
    if (!started || stopCause != null) {
      return;
    }
    compactor.onLogProgress();
    signal.checkBudgets();
    if (checkpointer.isDue()) {
      checkpointer.writeCheckpoint().thenRun(nodeState::onCheckpointWritten);
    }
  }

  @Override
  public void onLogError(IOException error) {
    if (started && stopCause == null && error instanceof RetryableIoException) {
      logVolume.recordError(error);
      signal.checkBudgets();
    } else {
      fail(Volume.createDiskError(logVolume.getDisk(), error));
    }
  }

  /** Deletions and damage come first, so that no prefix of a corrupt checkpoint lacks them. */
  private void writeState(RecordHandler records) {
    nodeState.writeRecords(records);
    for (Volume volume : volumes.listVolumes()) {
      index
          .getPartition(volume)
          .getDeletionQueue()
          .getReplicas()
          .forEach(replica -> records.deleteReplica(replica.getName().instanceId()));
    }
    unavailableReplicas.writeRecords(records);
    residents
        .getWriters()
        .forEach(
            writer -> writer.getContent().writeRecords(writer.getReplica().getName(), records));
  }

  /** A replica without a file needs no data disk, unless it has direct appends. */
  private void onVolumeFailed(VolumePartition partition, ChainFsException cause) {
    if (log.isStopped()) {
      return;
    }
    for (ReplicaWriter writer : listWriters(partition)) {
      if (!index.tryMoveReplica(writer, 0) && (!writer.canMove() || writer.getDirectBytes() > 0)) {
        writer.getReplica().markUnavailable(cause.toResponse().getMessage());
      }
    }
  }

  private void fail(ChainFsException cause) {
    if (!log.isStopped()) {
      LOG.error("The replica store has failed: {}", cause.getMessage());
      stop(cause);
      notifyListener(target -> target.onStoreFailed(cause));
    }
  }

  /** Stops without writing anything more. */
  void stop(ChainFsException cause) {
    stopCause = cause;
    nodeState.stopRecording();
    scrubbers.values().forEach(Scrubber::stop);
    unavailableReplicas.setVerificationEnabled(false);
    index.getPartitions().forEach(partition -> partition.getDeletionQueue().setEnabled(false));
    log.stop(cause);
    residents.getWriters().forEach(writer -> writer.abandon(cause));
  }

  @Override
  public CompletableFuture<Void> close() {
    if (closed == null) {
      ChainFsException cause =
          new ChainFsException(ErrorCode.UNAVAILABLE, "the replica store is closed");
      stopCause = cause;
      // The second batch is empty. It lets replay tell damage in the first from a torn write.
      closed =
          log.sync()
              .thenCompose(unused -> log.sync())
              .handle((unused, error) -> cause)
              .thenAccept(this::stop)
              .thenCompose(unused -> reader.awaitPendingReads())
              .thenCompose(unused -> diskCloser.get())
              .whenCompleteAsync((unused, error) -> {}, loop);
    }
    return closed;
  }
}
