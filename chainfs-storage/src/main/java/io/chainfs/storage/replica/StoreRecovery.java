package io.chainfs.storage.replica;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.journal.CheckpointFile;
import io.chainfs.storage.journal.CheckpointHeader;
import io.chainfs.storage.journal.CorruptDataException;
import io.chainfs.storage.journal.JournalFile;
import io.chainfs.storage.journal.ReserveFile;
import io.chainfs.storage.replica.ReplayedState.ReplayedReplica;
import io.chainfs.storage.volume.KnownDirectories;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a store: replays the journal, scans the data directories, reconciles the two, and writes a
 * checkpoint that needs no journal records. A crash at any step leaves a state that opens again.
 */
final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);

  private final StoreEnvironment environment;
  private final Disk journalDisk;
  private final List<VolumeScan> scans;
  private final ReplayedState state;
  private final long journalBytes;
  private final long salt;
  private long storageId;
  private long sequence;
  private long existingJournalBytes;
  private @Nullable String journalLossReason;
  private boolean journalAbsent;
  private boolean journalDeclaredReplaced;

  StoreRecovery(StoreEnvironment environment) {
    this.environment = environment;
    journalDisk = environment.journalDisk();
    scans = environment.dataDisks().stream().map(VolumeScan::new).toList();
    state = new ReplayedState(environment.allocator());
    journalBytes = environment.settings().get(StoreSettings.JOURNAL_SIZE) & -Disk.PAGE_BYTES;
    salt = environment.loop().getRandom().nextLong();
  }

  CompletableFuture<ReplicaStore> openStore() {
    CompletableFuture<?> replay = call(journalDisk, this::replayJournal);
    return CompletableFuture.allOf(replay, callOnVolumes(scan -> scan::scanDirectory))
        .thenCompose(unused -> reconcileState())
        .thenCompose(unused -> call(journalDisk, this::resetJournal))
        .thenCompose(unused -> callOnVolumes(this::createVolumePreparation))
        .thenCompose(unused -> call(journalDisk, this::openJournal))
        .thenApply(this::createStore)
        .exceptionallyCompose(
            error -> {
              state.releaseBuffers();
              return environment
                  .closeDisks()
                  .thenCompose(unused -> CompletableFuture.failedFuture(error));
            });
  }

  private ReplayedState replayJournal(Directory directory) throws IOException {
    VolumeScan.acquireDirectory(journalDisk, directory, "journal.lock");
    List<String> names = directory.listFiles();
    journalAbsent = !names.contains(CheckpointFile.NAME) && !names.contains(JournalFile.NAME);
    journalDeclaredReplaced = names.contains(KnownDirectories.REPLACEMENT_FILE_NAME);
    try {
      CheckpointHeader checkpoint = CheckpointFile.read(directory, state);
      storageId = checkpoint.storageId();
      sequence = checkpoint.sequence();
      sequence = JournalFile.replay(directory, checkpoint, state);
      existingJournalBytes = checkpoint.journalBytes();
    } catch (NoSuchFileException absent) {
      journalLossReason = "checkpoint file is missing";
    } catch (CorruptDataException corrupt) {
      journalLossReason = corrupt.getMessage();
    }
    return state;
  }

  private CompletableFuture<Void> reconcileState() {
    Reconciler reconciler = new Reconciler(state, scans);
    try {
      requireHealthyVolume();
      storageId = reconciler.resolveStorageId(storageId, journalDisk.getName());
      if (storageId != 0 && journalAbsent && !journalDeclaredReplaced) {
        throw KnownDirectories.createMissingJournalError(journalDisk.getName(), storageId);
      }
      KnownDirectories.checkVolumes(
          state.volumeSequences.keySet(),
          scans.stream().map(VolumeScan::describeDirectory).toList(),
          environment.settings().get(StoreSettings.REMOVED_VOLUMES));
    } catch (ChainFsException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    for (VolumeScan scan : scans) {
      if (scan.getMarker().sequence() > sequence) {
        sequence = scan.getMarker().sequence();
        if (journalLossReason == null) {
          journalLossReason = "it is older than data directory " + scan.getDisk().getName();
        }
      }
    }
    if (storageId == 0) {
      storageId = createRandomId();
      journalLossReason = state.replicasByInstanceId.isEmpty() ? null : journalLossReason;
      LOG.info("Formatting {} with storageId={}", journalDisk.getName(), storageId);
    } else if (journalLossReason != null) {
      LOG.warn("The journal in {} is lost: {}", journalDisk.getName(), journalLossReason);
    }
    reconciler.reconcileState(journalLossReason != null);
    return CompletableFuture.completedFuture(null);
  }

  private void requireHealthyVolume() throws ChainFsException {
    if (scans.stream().allMatch(VolumeScan::isFailed)) {
      scans.get(0).requireHealthy();
    }
  }

  private CheckpointHeader resetJournal(Directory directory) throws IOException {
    StoreSnapshot snapshot = state.takeSnapshot();
    try {
      if (existingJournalBytes != journalBytes) {
        writeCheckpoint(directory, createHeader(0), snapshot);
        JournalFile.allocate(journalDisk, directory, journalBytes);
      }
      CheckpointHeader header = createHeader(journalBytes);
      writeCheckpoint(directory, header, snapshot);
      ReserveFile.allocate(directory, journalBytes);
      return header;
    } finally {
      snapshot.release();
    }
  }

  private void writeCheckpoint(Directory directory, CheckpointHeader header, StoreSnapshot snapshot)
      throws IOException {
    try {
      CheckpointFile.write(directory, header, snapshot::writeRecords);
    } catch (ResourceExhaustedException error) {
      LOG.warn("Releasing the reserve in {}: {}", journalDisk.getName(), error.getMessage());
      ReserveFile.release(directory);
      CheckpointFile.write(directory, header, snapshot::writeRecords);
    }
  }

  private CheckpointHeader createHeader(long allocatedBytes) {
    return new CheckpointHeader(storageId, salt, allocatedBytes, 0, 0, sequence);
  }

  private Disk.Operation<?> createVolumePreparation(VolumeScan scan) {
    NodeState node = state.nodeState;
    VolumeMarker marker =
        new VolumeMarker(
            storageId, createRandomId(), sequence, node.witnessedLogIndex(), node.clusterId());
    return directory -> scan.prepareDirectory(directory, marker);
  }

  private DiskFile openJournal(Directory directory) throws IOException {
    requireHealthyVolume();
    if (journalDeclaredReplaced) {
      directory.delete(KnownDirectories.REPLACEMENT_FILE_NAME);
      directory.sync();
    }
    return directory.open(JournalFile.NAME, Directory.Mode.SYNCHRONOUS);
  }

  private ReplicaStore createStore(DiskFile journalFile) {
    JournaledReplicaStore store =
        new JournaledReplicaStore(
            environment, journalFile, createHeader(journalBytes), state.nodeState);
    List<Volume> volumes = scans.stream().map(store::addVolume).toList();
    List<Volume> healthyVolumes = volumes.stream().filter(Volume::isInService).toList();
    // The journal's replicas come first, because they supersede files with the same replica ID.
    for (ReplayedReplica replayed : state.replicasByInstanceId.values()) {
      Volume volume =
          replayed.volume == null
              ? store.chooseVolume().orElse(healthyVolumes.get(0))
              : volumes.get(scans.indexOf(replayed.volume));
      StoredReplica replica = createReplica(volume, replayed.name);
      replica.setWriter(new ReplicaWriter(replica, replayed.stamp, replayed.buffer));
      store.restoreReplica(replica, false);
    }
    for (int index = 0; index < scans.size(); index++) {
      Volume volume = volumes.get(index);
      for (ReplicaFileName name : scans.get(index).getSealedFiles()) {
        boolean deleted = state.deletedInstanceIds.contains(name.instanceId());
        store.restoreReplica(createReplica(volume, name), deleted);
      }
      for (VolumeScan.OpenFile file : scans.get(index).getOpenFiles()) {
        if (!state.replicasByInstanceId.containsKey(file.name().instanceId())) {
          store.restoreReplica(createReplica(volume, file.name()), true);
        }
      }
    }
    store.start();
    return store;
  }

  private StoredReplica createReplica(Volume volume, ReplicaFileName name) {
    return new StoredReplica(volume, name, state.damagedInstanceIds.contains(name.instanceId()));
  }

  private long createRandomId() {
    return environment.loop().getRandom().nextLong(1, Long.MAX_VALUE);
  }

  private CompletableFuture<Void> callOnVolumes(Function<VolumeScan, Disk.Operation<?>> factory) {
    return CompletableFuture.allOf(
        scans.stream()
            .map(scan -> call(scan.getDisk(), factory.apply(scan)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static <T> CompletableFuture<T> call(Disk disk, Disk.Operation<T> operation) {
    return disk.call(Disk.Queue.WRITE, operation)
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(Volume.createDiskError(disk, error)));
  }
}
