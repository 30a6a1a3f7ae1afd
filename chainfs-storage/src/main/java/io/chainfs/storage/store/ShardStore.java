package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeDirectory;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.cache.PagePool;
import io.chainfs.storage.compaction.Compactor;
import io.chainfs.storage.compaction.JournalBudget;
import io.chainfs.storage.compaction.Relocator;
import io.chainfs.storage.disk.RetryableIoException;
import io.chainfs.storage.log.CheckpointHeader;
import io.chainfs.storage.log.Checkpointer;
import io.chainfs.storage.log.LogReplay;
import io.chainfs.storage.log.RecordHandler;
import io.chainfs.storage.log.SegmentedLog;
import io.chainfs.storage.replica.FinalizationBacklog;
import io.chainfs.storage.replica.NodeState;
import io.chainfs.storage.replica.Replica;
import io.chainfs.storage.replica.ReplicaIndex;
import io.chainfs.storage.replica.ReplicaLifecycle;
import io.chainfs.storage.replica.ReplicaRead;
import io.chainfs.storage.replica.ReplicaReader;
import io.chainfs.storage.replica.ReplicaWriter;
import io.chainfs.storage.replica.SaturationSignal;
import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.storage.replica.UnavailableReplicas;
import io.chainfs.storage.replica.UnfinalizedReplicas;
import io.chainfs.storage.replica.VolumePartition;
import io.chainfs.storage.stall.StallHistory;
import io.chainfs.storage.volume.JournalMonitor;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.VolumeSet;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReplicaStore} of one shard. It connects the log, the compactor and the volumes. */
final class ShardStore implements ReplicaStore, SegmentedLog.Listener, StoredReplica.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStore.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration JOURNAL_VERIFICATION_INTERVAL = Duration.ofHours(1);
  private static final Duration MAX_PROBE_AGE = Duration.ofSeconds(1);

  /** Lets the log repeat its write in the space that the deletion has freed. */
  private static final Duration DELETION_SPACE_TIMEOUT = Volume.RETRY_DELAY.multipliedBy(2);

  private final EventLoop loop;
  private final Volume logVolume;
  private final VolumeSet volumes;
  private final NodeDirectories directories;
  private final Supplier<CompletableFuture<Void>> diskCloser;
  private final long storageId;
  private final SegmentedLog log;
  private final Checkpointer checkpointer;
  private final NodeStateRecorder nodeState;
  private final UnfinalizedReplicas unfinalized;
  private final JournalBudget journalBudget;
  private final boolean largeBatchesFit;
  private final Compactor compactor;
  private final FinalizationBacklog backlog;
  private final ReplicaReader reader;
  private final ReplicaIndex index;
  private final SaturationSignal signal;
  private final BooleanSupplier logBudget;
  private final StoreMetrics metrics;
  private final PartitionSet partitions;
  private final ReplicaLifecycle lifecycle;
  private final @Nullable JournalMonitor journalMonitor;
  private final UnavailableReplicas unavailableReplicas;
  private final CompletableFuture<Void> directoriesAccepted = new CompletableFuture<>();
  private @Nullable Listener listener;
  private @Nullable ChainFsException stopCause;
  private @Nullable CompletableFuture<Void> closed;
  private @Nullable CompletableFuture<Void> formatRaised;

  /** Completes when the restored state has replaced a damaged journal, if there is one. */
  private CompletableFuture<Void> journalReplaced = CompletableFuture.completedFuture(null);

  private boolean started;

  /**
   * @param diskCloser called once by each shard, when it needs the disks no longer
   */
  ShardStore(
      EventLoop loop,
      StoreEnvironment environment,
      Volume logVolume,
      VolumeSet volumes,
      NodeDirectory journal,
      boolean journalOnSeparateMount,
      KnownNodes knownNodes,
      LogReplay replay,
      CheckpointHeader origin,
      NodeState initialState,
      Supplier<CompletableFuture<Void>> diskCloser) {
    this.loop = loop;
    this.logVolume = logVolume;
    this.volumes = volumes;
    this.diskCloser = diskCloser;
    ByteBufAllocator allocator = environment.allocator();
    Settings settings = environment.settings();
    MeterRegistry meters = environment.meters();
    storageId = origin.storageId();
    int shardCount = origin.shardCount();
    log = new SegmentedLog(loop, logVolume, replay, origin, this, meters);
    checkpointer =
        new Checkpointer(loop, logVolume, log, this::writeState, this::onLogError, meters);
    nodeState = new NodeStateRecorder(loop, log, storageId, volumes, initialState);
    directories =
        new NodeDirectories(journal, journalOnSeparateMount, knownNodes, volumes, nodeState);
    largeBatchesFit = StoreSettings.allowsLargeBatches(settings, shardCount);
    long cacheBytes = settings.get(StoreSettings.CACHE_SIZE) / shardCount;
    unfinalized = new UnfinalizedReplicas(loop::nanoTime, cacheBytes);
    journalBudget =
        new JournalBudget(
            logVolume, log, unfinalized, settings.get(StoreSettings.JOURNAL_MAX_SIZE), shardCount);
    compactor =
        new Compactor(
            loop,
            log,
            unfinalized,
            new Relocator(loop, logVolume, journalBudget),
            journalBudget,
            settings.get(StoreSettings.REWRITE_DELAY));
    backlog = new FinalizationBacklog(loop, unfinalized, compactor::isNearlyFull, meters);
    reader =
        new ReplicaReader(
            loop, allocator, logVolume, storageId, settings.get(StoreSettings.CACHE_BYPASS));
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
    partitions =
        new PartitionSet(
            loop,
            environment,
            origin,
            volumes,
            unfinalized,
            compactor,
            signal,
            unavailableReplicas,
            directoriesAccepted);
    index = partitions.getIndex();
    lifecycle =
        new ReplicaLifecycle(
            loop,
            allocator,
            origin,
            this,
            log,
            volumes,
            index,
            unfinalized,
            new PagePool(loop, logVolume.getDisk(), cacheBytes),
            unavailableReplicas,
            directoriesAccepted);
    metrics = new StoreMetrics(meters, log.getLayout().shardIndex());
    metrics.addGauge("chainfs.storage.replicas", index::countReplicas);
    metrics.addGauge("chainfs.storage.damaged.replicas", unavailableReplicas::countReplicas);
    metrics.addGauge(
        "chainfs.storage.background.percent",
        () -> Math.round(100 * logVolume.getQueue().getBackgroundShare()));
    metrics.addGauge("chainfs.storage.cached.bytes", unfinalized::getCachedBytes);
    metrics.addGauge("chainfs.storage.journal.live.bytes", unfinalized::getLoggedBytes);
    metrics.addGauge("chainfs.storage.journal.size.bytes", log.getSegments()::getAllocatedBytes);
    metrics.addGauge("chainfs.storage.buffered.bytes", partitions::getUnloggedBytes);
  }

  ReplicaLifecycle getLifecycle() {
    return lifecycle;
  }

  /**
   * Completes when a restart would find the restored state, and no longer the previous one. With
   * {@code journalDamaged}, that is left to {@link #acceptDirectories}.
   */
  CompletableFuture<Void> commitRestoredState(
      long journalId,
      Map<Long, Long> volumeSequences,
      boolean hasRaisedFormat,
      boolean journalDamaged) {
    if (hasRaisedFormat) {
      // The registration updates the markers.
      useRaisedFormat();
      formatRaised = CompletableFuture.completedFuture(null);
    }
    nodeState.restoreDirectories(journalId, volumeSequences);
    nodeState.setJournalDamaged(journalDamaged);
    return (journalDamaged ? log.sync() : checkpointer.writeCheckpoint())
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(stopCause == null ? error : stopCause));
  }

  /** Starts the background work, after every shard has committed its restored state. */
  CompletableFuture<Void> start(List<ShardStore> stores) {
    if (stopCause != null) {
      // The log has failed since its checkpoint.
      return CompletableFuture.failedFuture(stopCause);
    }
    started = true;
    partitions.start();
    runMaintenance();
    scheduleJournalVerification();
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
    partitions.runMaintenance();
    if (log.getSegments().getAllocatedBytes() > log.getLayout().minBytes()
        || log.isOutOfSpace()
        || logVolume.getAvailableBytes() == 0) {
      logVolume.refreshSpace(loop);
    }
    compactor.runCompaction();
    backlog.admitReplicas();
    if (compactor.isOverLimit()) {
      log.recordStall();
    }
    log.getSegments().deleteSurplus(journalBudget::getRoomBytes);
    signal.checkBudgets();
    metrics.publishValues();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
    ChainFsException cause = stopCause;
    if (cause != null) {
      notifyListener(target -> target.onStoreFailed(cause));
    }
  }

  @Override
  public void setOverloadSignal(BooleanSupplier overloadSignal) {
    compactor.setOverloadSignal(overloadSignal);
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
    return nodeState.isJournalLost();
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
  public void acceptDirectories() {
    if (stopCause == null && nodeState.isJournalDamaged()) {
      nodeState.setJournalDamaged(false);
      journalReplaced = checkpointer.requestFirstCheckpoint();
    }
    journalReplaced.thenRun(
        () -> {
          if (stopCause == null && directoriesAccepted.complete(null)) {
            nodeState.recordAcceptance();
            unavailableReplicas.setVerificationEnabled(true);
          }
        });
  }

  @Override
  public CompletableFuture<Void> completeRegistration(String clusterId, long minimumSequence) {
    acceptDirectories();
    return journalReplaced.thenCompose(
        replaced -> nodeState.completeRegistration(clusterId, minimumSequence));
  }

  @Override
  public CompletableFuture<Void> raiseFormatVersion() {
    if (formatRaised == null) {
      useRaisedFormat();
      formatRaised =
          checkpointer.requestCheckpoint().thenCompose(written -> volumes.updateMarkers());
    }
    return formatRaised.copy();
  }

  @Override
  public void allowLargeBatches() {
    if (largeBatchesFit) {
      log.allowLargeBatches();
    }
  }

  @Override
  public void enableBatchOutlines() {
    if (started && !log.areOutlinesEnabled()) {
      // Removes the batches without an outline from the replay.
      checkpointer.requestCheckpoint();
    }
    log.enableOutlines();
  }

  private void useRaisedFormat() {
    checkpointer.raiseFormatVersion();
    nodeState.raiseFormatVersion();
  }

  @Override
  public NodeDirectories getDirectories() {
    return directories;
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
    return lifecycle.createReplica(replicaId, blockId, stamp);
  }

  @Override
  public CompletableFuture<Void> deleteReplica(long replicaId) {
    if (stopCause != null) {
      return CompletableFuture.failedFuture(stopCause);
    }
    lifecycle.deleteReplica(replicaId);
    if (!log.isWaitingForSpace()) {
      return log.sync();
    }
    CompletableFuture<Void> recorded = log.sync().copy();
    loop.schedule(
        DELETION_SPACE_TIMEOUT,
        () -> recorded.completeExceptionally(logVolume.createNoSpaceError()));
    return recorded;
  }

  @Override
  public List<Replica> listReplicas(long startAfterReplicaId, int limit) {
    return index.listReplicas(startAfterReplicaId, limit);
  }

  @Override
  public List<Replica> listOpenReplicas() {
    return unfinalized.getWriters().stream()
        .<Replica>map(ReplicaWriter::getReplica)
        .filter(replica -> !replica.isSealed())
        .toList();
  }

  @Override
  public List<Replica> listUnavailableReplicas() {
    return unavailableReplicas.listReplicas();
  }

  @Override
  public boolean isReplicaMissing(long replicaId) {
    StoredReplica replica = index.get(replicaId);
    return volumes.listVolumes().stream().noneMatch(Volume::isFailed)
        && (replica == null || unavailableReplicas.isMissingSinceStart(replica));
  }

  @Override
  public boolean isMovableFromBlockedVolume(long replicaId) {
    return partitions.isMovableFromBlockedVolume(replicaId);
  }

  @Override
  public boolean isOpenReplicaLimitNear() {
    return unfinalized.countOpenReplicas() >= unfinalized.getOpenReplicaLimit() / 8 * 7;
  }

  @Override
  public boolean isLogNearlyFull() {
    return compactor.isNearlyFull();
  }

  @Override
  public double getLogCongestion() {
    return log.getCongestion();
  }

  @Override
  public void recordFlushLatency(long latencyNanos) {
    logVolume.getQueue().recordFlush(latencyNanos, loop.nanoTime());
  }

  @Override
  public void scrubReplica(long replicaId) {
    partitions.scrubReplica(replicaId);
  }

  @Override
  public CompletableFuture<Boolean> verifyReplica(long replicaId, long suffixBytes) {
    StoredReplica replica = index.get(replicaId);
    return replica != null
        ? SuffixVerification.verifySuffix(loop, replica, suffixBytes)
        : CompletableFuture.completedFuture(false);
  }

  @Override
  public CompletableFuture<Void> verifyJournal() {
    return checkpointer.verifyLog();
  }

  @Override
  public CompletableFuture<Void> probeJournal() {
    return log.awaitRecentWrite(MAX_PROBE_AGE);
  }

  private void scheduleJournalVerification() {
    if (stopCause == null) {
      loop.schedule(
          JOURNAL_VERIFICATION_INTERVAL,
          () -> verifyJournal().whenComplete((verified, error) -> scheduleJournalVerification()));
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
    log.collectLoad(load);
    partitions.collectLoad(load);
    load.setOpenReplicaLimitReached(unfinalized.isOpenReplicaLimitReached());
    if (log.isOutOfSpace()) {
      load.setAvailableBytes(0);
    }
    if (journalMonitor != null) {
      journalMonitor.checkDirectory();
    }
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
      index.requestFileMove(writer, byteCount);
      throw partition.createRefusal();
    }
  }

  @Override
  public CompletableFuture<Void> requestAdmission(
      ReplicaWriter writer, OptionalLong reserveClientId) {
    return backlog.requestAdmission(writer, reserveClientId);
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

  private List<Consumer<RecordHandler>> writeState(RecordHandler records) {
    nodeState.writeRecords(records);
    return lifecycle.writeRecords(records);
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
    partitions.stop();
    unavailableReplicas.setVerificationEnabled(false);
    log.stop(cause);
    checkpointer.stop(cause);
    unfinalized.getWriters().forEach(writer -> writer.abandon(cause));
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
