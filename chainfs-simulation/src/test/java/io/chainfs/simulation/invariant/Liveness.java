package io.chainfs.simulation.invariant;

import io.chainfs.metadata.message.QuarantineRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Quarantine;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ListNodesRequest;
import io.chainfs.protocol.message.ListOpenFilesRequest;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.PurgeQuarantineRequest;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.protocol.message.ReplicaReport;
import io.chainfs.protocol.message.StandbyState;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.History;
import io.chainfs.simulation.history.ReaderRecord;
import io.chainfs.simulation.workload.RecordedWriter;
import io.chainfs.simulation.workload.Workload;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Once faults stop, every call finishes, every file can be recovered, appended to and read, and
 * every block returns to exactly three intact replicas.
 */
public final class Liveness {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final History history;
  private final ClientHost client;

  /** A sealed block and the bytes that a reader received for it. */
  private record Block(LocatedBlock location, ByteBuf content) {}

  public Liveness(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.history = history;
    this.client = cluster.getDefaultClient();
  }

  public void awaitIdleClients(Workload workload) {
    awaitResolution(
        () -> workload.listBusyClients().stream().findFirst().map(name -> name + " is still busy"));
  }

  /** A new log gets a ready standby if four nodes are healthy. It stays open. */
  public void awaitReadyStandby() {
    FileRecord file = new FileRecord("/logs/standby/log");
    RecordedWriter writer = openWriter(file, client.create(file.getPath(), 0));
    awaitCall("flush of " + file, writer.write(100).thenCompose(written -> writer.flush()));
    awaitResolution(
        () ->
            listOpenFiles().stream()
                .filter(open -> open.getPath().equals(file.getPath()))
                .filter(open -> open.getStandbyState() != StandbyState.STANDBY_READY)
                .filter(open -> countHealthyHosts() > Limits.REPLICA_COUNT)
                .findFirst()
                .map(open -> file + " stays at " + open.getStandbyState()));
    writer.abort();
  }

  private long countHealthyHosts() {
    return awaitCall(
            "listing nodes",
            client.getClient().call(AdminMethods.LIST_NODES, ListNodesRequest.getDefaultInstance()))
        .getNodesList()
        .stream()
        .filter(node -> node.getState() == NodeState.NODE_HEALTHY)
        .filter(node -> node.getLoad().getAvailableBytes() >= RackSpread.MIN_AVAILABLE_BYTES)
        .map(NodeInfo::getHost)
        .distinct()
        .count();
  }

  private List<OpenFileInfo> listOpenFiles() {
    return awaitCall(
            "listing open files",
            client
                .getClient()
                .call(AdminMethods.LIST_OPEN_FILES, ListOpenFilesRequest.getDefaultInstance()))
        .getFilesList();
  }

  public void awaitLeaseExpiry() {
    awaitResolution(
        () ->
            listOpenFiles().stream()
                .filter(file -> !isUndecidedInTrash(file))
                .findFirst()
                .map(file -> file.getPath() + " is still open: " + file.getPendingReason()));
  }

  /** An operator can name such a file only once {@link #verifyFiles} takes it out of the trash. */
  private static boolean isUndecidedInTrash(OpenFileInfo file) {
    return file.getPath().startsWith("/.trash-")
        && file.getPendingReason().contains("from before the restore is undecided");
  }

  /** Recovers, extends and reads every file, and waits until the replicas match what was read. */
  public void verifyFiles() {
    for (FileRecord file : history.listUnconfirmedDeletions()) {
      client.getClient().delete(file.getPath(), /* recursive= */ false);
    }
    for (FileRecord file : history.listRestorableFiles()) {
      awaitCall(
          "restore of " + file,
          client.getClient().restoreFromTrash(file.getPath(), 0, file.getPath()));
      file.recordRestore();
    }
    awaitCall(
        "purge of the trash",
        client.getClient().purgeTrash(TrashSelection.newBuilder().setPath("/").build()));
    Map<FileRecord, byte[]> contents = new LinkedHashMap<>();
    for (FileRecord file : history.listExistingFiles()) {
      file.recordRecoveryRequest();
      awaitCall("lease recovery of " + file, client.recoverLease(file.getPath()));
      if (contents.isEmpty()) {
        appendRecord(file);
      }
      contents.put(file, readFile(file));
    }
    awaitResolution(() -> findReplicaProblem(contents));
  }

  private RecordedWriter openWriter(
      FileRecord file, CompletableFuture<ClientHost.OpenedWriter> call) {
    long requestNanos = simulation.nanoTime();
    return new RecordedWriter(history, file, awaitCall("opening " + file, call), requestNanos);
  }

  private void appendRecord(FileRecord file) {
    RecordedWriter writer = openWriter(file, client.append(file.getPath()));
    awaitCall("write to " + file, writer.write(1).thenCompose(written -> writer.close()));
  }

  private byte[] readFile(FileRecord file) {
    ReaderRecord reader = ReaderRecord.capture(file);
    byte[] content = awaitCall("read of " + file, client.readFile(file.getPath()));
    history.publish(listener -> listener.onFinalLength(file, content.length));
    history.publish(listener -> listener.onContentRead(reader, content));
    return content;
  }

  private Optional<String> findReplicaProblem(Map<FileRecord, byte[]> contents) {
    List<Block> blocks = new ArrayList<>();
    contents.forEach(
        (file, content) -> {
          for (LocatedBlock block :
              awaitCall("locating " + file, client.locateBlocks(file.getPath()))) {
            blocks.add(
                new Block(
                    block,
                    Unpooled.wrappedBuffer(
                        content, (int) block.getFileOffset(), (int) block.getLength())));
          }
        });
    return findWrongReplicaCount(blocks)
        .or(() -> findOrphan(blocks))
        .or(() -> findWrongContent(blocks));
  }

  private Optional<String> findWrongReplicaCount(List<Block> blocks) {
    for (Block block : blocks) {
      List<ReplicaLocation> replicas = block.location().getReplicasList();
      List<String> holders =
          replicas.stream()
              .filter(replica -> findSealedReplica(replica).isPresent())
              .map(ReplicaLocation::getAddress)
              .distinct()
              .toList();
      if (holders.size() != Limits.REPLICA_COUNT || replicas.size() != Limits.REPLICA_COUNT) {
        return Optional.of(
            "blockId=%d lists replicaIds=%s, and has sealed replicas on %s"
                .formatted(
                    block.location().getBlockId(),
                    replicas.stream().map(ReplicaLocation::getReplicaId).toList(),
                    holders));
      }
    }
    return Optional.empty();
  }

  private Optional<String> findOrphan(List<Block> blocks) {
    purgeKeptReplicas();
    Set<Long> referencedIds = new HashSet<>();
    blocks.forEach(
        block ->
            block
                .location()
                .getReplicasList()
                .forEach(replica -> referencedIds.add(replica.getReplicaId())));
    return cluster.getStorageHosts().stream()
        .filter(StorageHost::isReady)
        .flatMap(
            host ->
                host.listReplicas().stream()
                    .filter(replica -> !referencedIds.contains(replica.getReplicaId()))
                    .map(
                        replica ->
                            "%s keeps the unreferenced replicaId=%d"
                                .formatted(host, replica.getReplicaId())))
        .findFirst();
  }

  /** The operator purges once every replica that can expire has done so. */
  private void purgeKeptReplicas() {
    StateView state = cluster.getMetadataHosts().get(0).readState();
    List<ReplicaReport> replicas =
        state.getNodes().stream()
            .flatMap(
                node -> state.listQuarantine(node.getStorageId(), 0, Integer.MAX_VALUE).stream())
            .map(QuarantineRecord::getReplica)
            .toList();
    if (!replicas.isEmpty()
        && replicas.stream()
            .allMatch(
                replica ->
                    Quarantine.isKeptUntilPurge(
                        replica, state.getBlock(replica.getBlockId()), state.getSummary()))) {
      client
          .getClient()
          .call(
              AdminMethods.PURGE_QUARANTINE,
              PurgeQuarantineRequest.newBuilder().setConfirmedReplicaCount(Long.MAX_VALUE).build());
    }
  }

  private Optional<String> findWrongContent(List<Block> blocks) {
    Optional<String> problem = Optional.empty();
    for (Block block : blocks) {
      for (ReplicaLocation location : block.location().getReplicasList()) {
        if (!verifyContent(location, block.content())) {
          problem = Optional.of("replicaId=" + location.getReplicaId() + " is unreadable");
        }
      }
    }
    return problem;
  }

  /** Like the scrubber, this read makes the store report damage, which must then be repaired. */
  private boolean verifyContent(ReplicaLocation location, ByteBuf expected) {
    Optional<Replica> replica = findSealedReplica(location);
    if (replica.isEmpty()) {
      return false;
    }
    CompletableFuture<Replica.Chunks> read = replica.get().read(0, expected.readableBytes());
    if (!simulation.tryRunUntil(read::isDone, POLL_INTERVAL) || read.isCompletedExceptionally()) {
      return false;
    }
    ByteBuf actual = read.join().data();
    if (replica.get().getLength() != expected.readableBytes()
        || !actual.readSlice(expected.readableBytes()).equals(expected)) {
      throw new Violation(this, "replicaId=" + location.getReplicaId() + " differs from its block");
    }
    actual.release();
    return true;
  }

  private Optional<Replica> findSealedReplica(ReplicaLocation location) {
    return Optional.of(cluster.getStorageHost(location))
        .filter(host -> host.isReady() && host.getStore().getStorageId() == location.getStorageId())
        .map(host -> host.getReplica(location.getReplicaId()))
        .filter(replica -> replica.isSealed() && replica.isAvailable());
  }

  private void awaitResolution(Supplier<Optional<String>> problemFinder) {
    long deadlineNanos = simulation.nanoTime() + TIMEOUT.toNanos();
    for (Optional<String> problem = problemFinder.get();
        problem.isPresent();
        problem = problemFinder.get()) {
      if (simulation.nanoTime() > deadlineNanos) {
        throw new Violation(this, problem.get());
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  public <T> T awaitCall(String description, CompletableFuture<T> call) {
    if (!simulation.tryRunUntil(call::isDone, TIMEOUT)) {
      throw new Violation(this, description + " does not finish");
    }
    if (call.isCompletedExceptionally()) {
      throw new Violation(
          this, description + " failed: " + simulation.awaitFailure(call).getMessage());
    }
    return call.join();
  }

  public void failFinalRead(String path, String error) {
    throw new Violation(this, "the final read of " + path + " failed with " + error);
  }
}
