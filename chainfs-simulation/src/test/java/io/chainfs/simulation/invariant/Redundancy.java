package io.chainfs.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.StateView;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.CheckFileRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.LocatedBlock;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.StorageHost;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Compares the leader's decisions about a closed file with the stores. A replica is removed, and
 * {@code fsck} succeeds, only while three hosts hold the block. Repair restores hosts and racks.
 */
public final class Redundancy {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A removal that follows a change this closely may rest on answers from before it. */
  private static final Duration CHANGE_PROPAGATION_TIME = Duration.ofSeconds(2);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final String path;
  private final List<Long> blockIds;
  private final Map<Long, List<ReplicaRecord>> validReplicasByBlockId = new HashMap<>();
  private long changeNanos;

  public Redundancy(SimulatedCluster cluster, String path) {
    this.cluster = cluster;
    this.path = path;
    simulation = cluster.getSimulation();
    blockIds =
        simulation.await(cluster.getDefaultClient().locateBlocks(path)).stream()
            .map(LocatedBlock::getBlockId)
            .toList();
    checkRemovals();
  }

  /** A node is about to lose a disk or to move. */
  public void recordChange() {
    changeNanos = simulation.nanoTime();
  }

  /** Returns whether {@code fsck} succeeds, which must be true at its start or at its end. */
  public boolean checkFsck() {
    boolean hadTooFewHosts = findBlockWithTooFewHosts().isPresent();
    CheckFileRequest request = CheckFileRequest.newBuilder().setPath(path).build();
    var response = cluster.getDefaultClient().getClient().call(AdminMethods.CHECK_FILE, request);
    simulation.runUntil(response::isDone);
    if (response.isCompletedExceptionally() && filterReady(cluster.getStorageHosts()).isEmpty()) {
      // A member that leads for the first time serves nothing until a node has confirmed its log.
      assertThat(simulation.awaitFailure(response).getCode()).isEqualTo(ErrorCode.TIMEOUT);
      return false;
    }
    boolean healthy = response.join().getProblemsCount() == 0;
    if (healthy && hadTooFewHosts) {
      findBlockWithTooFewHosts().ifPresent(blockId -> reportViolation("fsck succeeded", blockId));
    }
    return healthy;
  }

  public void awaitRepair(Duration timeout) {
    long deadlineNanos = simulation.nanoTime() + timeout.toNanos();
    Optional<Long> blockId;
    do {
      simulation.runFor(Duration.ofSeconds(1));
      blockId = findBlockWithTooFewHosts().or(this::findBlockWithTooFewRacks);
    } while (blockId.isPresent() && simulation.nanoTime() < deadlineNanos);
    blockId.ifPresent(id -> reportViolation("the repair has timed out", id));
  }

  private void checkRemovals() {
    StateView state = readNewestState();
    for (long blockId : blockIds) {
      List<ReplicaRecord> previous =
          validReplicasByBlockId.put(blockId, Blocks.getValidReplicas(state.getBlock(blockId)));
      if (previous != null
          && previous.stream()
              .anyMatch(
                  replica ->
                      state.findBlockOfReplica(replica.getStorageId(), replica.getReplicaId())
                          == null)
          && simulation.nanoTime() - changeNanos > CHANGE_PROPAGATION_TIME.toNanos()
          && countDistinct(listHolders(state, blockId), StorageHost::getMachineName)
              < Limits.REPLICA_COUNT) {
        reportViolation("a replica was removed", blockId);
      }
    }
    simulation.schedule(POLL_INTERVAL, this::checkRemovals);
  }

  private Optional<Long> findBlockWithTooFewHosts() {
    return findBlock(StorageHost::getMachineName, Limits.REPLICA_COUNT);
  }

  private Optional<Long> findBlockWithTooFewRacks() {
    return findBlock(
        StorageHost::getRack,
        Math.min(2, countDistinct(filterReady(cluster.getStorageHosts()), StorageHost::getRack)));
  }

  /** Finds a block whose serving holders have fewer than {@code minCount} distinct labels. */
  private Optional<Long> findBlock(Function<StorageHost, String> label, long minCount) {
    StateView state = readNewestState();
    return blockIds.stream()
        .filter(id -> countDistinct(filterReady(listHolders(state, id)), label) < minCount)
        .findFirst();
  }

  /** Returns the hosts whose current or last store has a valid replica. */
  private List<StorageHost> listHolders(StateView state, long blockId) {
    List<StorageHost> holders = new ArrayList<>();
    for (ReplicaRecord record : Blocks.getValidReplicas(state.getBlock(blockId))) {
      StorageHost host = cluster.getStorageHost(state.getLocation(record));
      var replica = host.getReplica(record.getReplicaId());
      if (replica != null && replica.isAvailable()) {
        holders.add(host);
      }
    }
    return holders;
  }

  private StateView readNewestState() {
    return cluster.getMetadataHosts().stream()
        .max(Comparator.comparingLong(member -> member.getStore().getAppliedIndex()))
        .orElseThrow()
        .readState();
  }

  private void reportViolation(String event, long blockId) {
    List<String> holders =
        listHolders(readNewestState(), blockId).stream()
            .map(
                host ->
                    "%s (host=%s rack=%s ready=%s)"
                        .formatted(host, host.getMachineName(), host.getRack(), host.isReady()))
            .toList();
    throw new Violation(
        this, "%s, but blockId=%d has holders=%s".formatted(event, blockId, holders));
  }

  private static List<StorageHost> filterReady(List<StorageHost> hosts) {
    return hosts.stream().filter(StorageHost::isReady).toList();
  }

  private static long countDistinct(List<StorageHost> hosts, Function<StorageHost, String> label) {
    return hosts.stream().map(label).distinct().count();
  }
}
