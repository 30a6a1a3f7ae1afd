package io.chainfs.storage.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeLoad;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.journal.CheckpointHeader;
import io.chainfs.storage.journal.Journal;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ReplicaStore} on one journal and several volumes. {@link StoreRecovery} builds it. */
final class JournaledReplicaStore implements ReplicaStore, Journal.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(JournaledReplicaStore.class);

  private final StoreEnvironment environment;
  private final EventLoop loop;
  private final long storageId;
  private final Journal journal;
  private final WriteBackPolicy writeBack;
  private final BulkWritePacer bulkPacer;
  private final Checkpointer checkpointer;
  private final Scrubber scrubber;
  private final ReplicaIndex index = new ReplicaIndex();
  private final List<Volume> volumes = new ArrayList<>();
  private NodeState nodeState;
  private long durableWitnessedLogIndex;
  private @Nullable Listener listener;
  private @Nullable ChainFsException stopCause;
  private @Nullable CompletableFuture<Void> closed;

  JournaledReplicaStore(
      StoreEnvironment environment,
      DiskFile journalFile,
      CheckpointHeader checkpoint,
      NodeState nodeState) {
    this.environment = environment;
    this.nodeState = nodeState;
    loop = environment.loop();
    storageId = checkpoint.storageId();
    durableWitnessedLogIndex = nodeState.witnessedLogIndex();
    MeterRegistry meters = environment.meters();
    journal = new Journal(loop, environment.journalDisk(), journalFile, checkpoint, this, meters);
    long bufferBytes = environment.settings().get(StoreSettings.BUFFER_SIZE);
    bulkPacer =
        new BulkWritePacer(
            loop::nanoTime, environment.settings().get(StoreSettings.BULK_DISK_PERCENT));
    writeBack =
        new WriteBackPolicy(
            loop, journal, bufferBytes, () -> notifyListener(Listener::onSaturationEnded));
    checkpointer = new Checkpointer(this, journal, environment.journalDisk(), meters);
    scrubber = new Scrubber(this, environment);
    meters.gauge("chainfs.storage.replicas", index.getReplicas(), Collection::size);
    meters.gauge("chainfs.storage.damaged.replicas", index.getDamagedReplicas(), Collection::size);
    meters.gauge("chainfs.storage.buffered.bytes", writeBack, WriteBackPolicy::getBufferedBytes);
  }

  Volume addVolume(VolumeScan scan) {
    Volume volume = new Volume(this, scan, environment.settings());
    volumes.add(volume);
    return volume;
  }

  /** Adds a recovered replica, or removes its file if it is deleted or its ID is present. */
  void restoreReplica(StoredReplica replica, boolean deleted) {
    if (deleted || !index.add(replica)) {
      removeFile(replica);
    }
  }

  /** Starts the background work, after all replicas are restored. */
  void start() {
    index.getWriters().forEach(ReplicaWriter::updateWriteBack);
    volumes.stream().filter(Volume::isFailed).forEach(this::damageReplicas);
    // A random start lets the scrubber reach every replica despite frequent restarts.
    int skippedCount = loop.getRandom().nextInt(index.getReplicas().size() + 1);
    Optional<StoredReplica> first = index.getReplicas().stream().skip(skippedCount).findFirst();
    scrubber.schedulePass(first.map(replica -> replica.getReplicaId() - 1).orElse(Long.MIN_VALUE));
    LOG.info("Opened storageId={} with replicaCount={}", storageId, index.getReplicas().size());
  }

  EventLoop getLoop() {
    return loop;
  }

  ByteBufAllocator getAllocator() {
    return environment.allocator();
  }

  Journal getJournal() {
    return journal;
  }

  BulkWritePacer getBulkPacer() {
    return bulkPacer;
  }

  WriteBackPolicy getWriteBack() {
    return writeBack;
  }

  boolean isRunning() {
    return stopCause == null;
  }

  void requireRunning() throws ChainFsException {
    if (stopCause != null) {
      throw stopCause;
    }
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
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
    return nodeState.clusterId();
  }

  @Override
  public long getDurableSequence() {
    return journal.getDurableSequence();
  }

  @Override
  public boolean isJournalLost() {
    return nodeState.journalLost();
  }

  @Override
  public CompletableFuture<Void> completeRegistration(String clusterId, long minimumSequence) {
    if (clusterId.getBytes(UTF_8).length > NodeState.MAX_CLUSTER_ID_BYTES) {
      return CompletableFuture.failedFuture(
          new ChainFsException(
              ErrorCode.LIMIT_EXCEEDED,
              "clusterId is longer than %d bytes".formatted(NodeState.MAX_CLUSTER_ID_BYTES)));
    }
    setNodeState(new NodeState(clusterId, nodeState.witnessedLogIndex(), false));
    journal.raiseSequence(minimumSequence);
    return journal
        .sync()
        .thenCompose(
            unused ->
                CompletableFuture.allOf(
                    volumes.stream()
                        .map(Volume::updateMarker)
                        .toArray(CompletableFuture<?>[]::new)))
        .thenCompose(unused -> journal.sync());
  }

  @Override
  public long getWitnessedLogIndex() {
    return durableWitnessedLogIndex;
  }

  @Override
  public CompletableFuture<Void> recordWitnessedLogIndex(long logIndex) {
    long highestIndex = Math.max(logIndex, nodeState.witnessedLogIndex());
    setNodeState(new NodeState(nodeState.clusterId(), highestIndex, nodeState.journalLost()));
    return journal.sync().thenRun(() -> durableWitnessedLogIndex = highestIndex);
  }

  private void setNodeState(NodeState newState) {
    nodeState = newState;
    newState.writeRecord(journal.getEncoder());
  }

  @Override
  public @Nullable Replica getReplica(long replicaId) {
    return index.get(replicaId);
  }

  @Override
  public Replica createReplica(long replicaId, long blockId, long stamp) throws ChainFsException {
    requireRunning();
    Optional<Volume> volume = chooseVolume();
    if (volume.isEmpty()) {
      volumes.forEach(Volume::refreshSpace);
      throw new ChainFsException(
          ErrorCode.NO_SPACE, "all data directories of storageId=%d are full".formatted(storageId));
    }
    long instanceId = loop.getRandom().nextLong();
    ReplicaFileName name = ReplicaFileName.createOpen(replicaId, blockId, instanceId);
    StoredReplica replica = new StoredReplica(volume.get(), name, false);
    ReplicaWriter writer = new ReplicaWriter(replica, stamp, new ReplicaBuffer(getAllocator()));
    replica.setWriter(writer);
    if (!index.add(replica)) {
      throw replica.createError(ErrorCode.INVALID_ARGUMENT, "already exists");
    }
    writer.recordCreation();
    return replica;
  }

  Optional<Volume> chooseVolume() {
    return VolumeSelector.chooseVolume(volumes, loop.getRandom());
  }

  @Override
  public CompletableFuture<Void> deleteReplica(long replicaId) {
    if (stopCause != null) {
      return CompletableFuture.failedFuture(stopCause);
    }
    StoredReplica replica = index.get(replicaId);
    if (replica != null) {
      index.remove(replica);
      removeFile(replica);
    }
    return journal.sync();
  }

  private void removeFile(StoredReplica replica) {
    replica.markDeleted();
    journal.getEncoder().deleteReplica(replica.getName().instanceId());
    replica.getVolume().getDeletionQueue().add(replica);
  }

  @Override
  public List<Replica> listReplicas(long startAfterReplicaId, int limit) {
    return index.listReplicas(startAfterReplicaId, limit);
  }

  @Override
  public List<Replica> listOpenReplicas() {
    return index.getWriters().stream()
        .<Replica>map(ReplicaWriter::getReplica)
        .filter(replica -> !replica.isSealed())
        .toList();
  }

  @Override
  public List<Replica> listDamagedReplicas() {
    return List.copyOf(index.getDamagedReplicas());
  }

  @Override
  public void scrubReplica(long replicaId) {
    if (index.get(replicaId) != null) {
      scrubber.addSuspect(replicaId);
    }
  }

  @Override
  public boolean isSaturated(boolean direct) {
    return writeBack.checkSaturation(direct);
  }

  @Override
  public void collectLoad(NodeLoad.Builder load) {
    load.setCapacityBytes(volumes.stream().mapToLong(Volume::getCapacityBytes).sum());
    load.setAvailableBytes(volumes.stream().mapToLong(Volume::getAvailableBytes).sum());
    load.setUsedBytes(index.computeUsedBytes());
    load.setReplicaCount(index.getReplicas().size());
    load.setFailedDiskCount((int) volumes.stream().filter(Volume::isFailed).count());
    journal.collectLoad(load);
    load.setWriteBackLagging(writeBack.hasRecentlyLagged());
    volumes.forEach(volume -> volume.reportBlockedWrite(load));
    volumes.forEach(Volume::refreshSpace);
  }

  void onReplicaFinalized(StoredReplica replica) {
    index.removeWriter(replica);
  }

  void onReplicaDamaged(StoredReplica replica) {
    index.addDamaged(replica);
    journal.getEncoder().markDamaged(replica.getName().instanceId());
    notifyListener(target -> target.onReplicaDamaged(replica));
  }

  @Override
  public void onJournalProgress() {
    writeBack.onJournalProgress();
    checkpointer.startIfDue();
  }

  /** See {@link ReplicaWriter#takeSnapshot}. */
  StoreSnapshot takeSnapshot(int replayAge) {
    Map<Long, Long> volumeSequences = new LinkedHashMap<>();
    List<Long> deletedInstanceIds = new ArrayList<>();
    for (Volume volume : volumes) {
      volumeSequences.put(volume.getMarker().volumeId(), volume.getMarker().sequence());
      deletedInstanceIds.addAll(listInstanceIds(volume.getDeletionQueue().getReplicas()));
    }
    return new StoreSnapshot(
        nodeState,
        volumeSequences,
        index.getWriters().stream().map(writer -> writer.takeSnapshot(replayAge)).toList(),
        listInstanceIds(index.getDamagedReplicas()),
        deletedInstanceIds);
  }

  private static List<Long> listInstanceIds(Collection<StoredReplica> replicas) {
    return replicas.stream().map(replica -> replica.getName().instanceId()).toList();
  }

  void refreshMarkers() {
    volumes.stream().filter(volume -> !volume.isUpdatingMarker()).forEach(Volume::updateMarker);
  }

  @Override
  public void onJournalFailed(IOException error) {
    fail(Volume.createDiskError(environment.journalDisk(), error));
  }

  void onVolumeFailed(Volume volume, ChainFsException cause) {
    if (volumes.stream().allMatch(Volume::isFailed)) {
      // The journal still covers the failed write, so a restart can recover every replica.
      fail(cause);
    } else {
      LOG.error("A data directory is out of service: {}", cause.getMessage());
      damageReplicas(volume);
    }
  }

  private void damageReplicas(Volume volume) {
    for (StoredReplica replica : index.getReplicas()) {
      if (replica.getVolume() == volume) {
        replica.recordDamage();
        ReplicaWriter writer = replica.getWriter();
        if (writer != null) {
          writer.abandon(replica.createError(ErrorCode.DISK_FAILED, "is on a failed disk"));
        }
      }
    }
  }

  private void fail(ChainFsException cause) {
    if (!journal.isStopped()) {
      LOG.error("The replica store has failed: {}", cause.getMessage());
      stop(cause);
      notifyListener(target -> target.onStoreFailed(cause));
    }
  }

  private void stop(ChainFsException cause) {
    stopCause = cause;
    scrubber.stop();
    journal.stop(cause);
    index.getWriters().forEach(writer -> writer.abandon(cause));
  }

  @Override
  public CompletableFuture<Void> close() {
    if (closed == null) {
      ChainFsException cause =
          new ChainFsException(ErrorCode.UNAVAILABLE, "the replica store is closed");
      stopCause = cause;
      // The second batch is empty. It lets replay tell damage in the first from a torn write.
      closed =
          journal
              .sync()
              .thenCompose(unused -> journal.sync())
              .handle((unused, error) -> cause)
              .thenAccept(this::stop)
              .thenCompose(unused -> environment.closeDisks());
    }
    return closed;
  }
}
