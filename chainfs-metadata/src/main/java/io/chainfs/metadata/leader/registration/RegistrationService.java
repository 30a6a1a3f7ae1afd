package io.chainfs.metadata.leader.registration;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.metadata.leader.health.HistoryVerifier;
import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.MembershipService;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.message.RecordDirectoriesCommand;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.command.NodeSuccession;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.MembershipMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.RegisterNodeRequest;
import io.chainfs.protocol.message.RegisterNodeResponse;
import io.chainfs.transport.Revocations;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits storage nodes. A registration passes these steps, and commits the node's directories
 * before its first ack:
 *
 * <ol>
 *   <li>The node belongs to this cluster and its history.
 *   <li>No running node has its address or its storage ID.
 *   <li>Its directories are the recorded ones, or an operator has accepted them.
 *   <li>It counts as one host with the other nodes of its machine.
 * </ol>
 */
public final class RegistrationService {
  private static final Logger logger = LoggerFactory.getLogger(RegistrationService.class);

  private final LeaderRuntime runtime;
  private final LeaderContext context;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;
  private final HistoryVerifier history;
  private final MembershipService membership;
  private final WaitingNodes waitingNodes;
  private final SharedMachineValidator machines;

  public RegistrationService(
      LeaderRuntime runtime,
      NodeRegistry registry,
      LivenessMonitor liveness,
      HistoryVerifier history,
      MembershipService membership,
      WaitingNodes waitingNodes,
      SharedMachineValidator machines) {
    this.runtime = runtime;
    this.registry = registry;
    this.liveness = liveness;
    this.history = history;
    this.membership = membership;
    this.waitingNodes = waitingNodes;
    context = runtime.getContext();
    this.machines = machines;
  }

  public void registerHandlers() {
    context.register(
        MembershipMethods.REGISTER_NODE,
        (peer, request) ->
            admitNode(request).thenCompose(comparison -> registerIfCurrent(request, comparison)));
    context.register(
        MembershipMethods.CHECK_DIRECTORIES,
        (peer, request) -> admitNode(request).thenApply(comparison -> Empty.getDefaultInstance()));
    context.register(
        MembershipMethods.REPLACE_DIRECTORIES, (peer, request) -> replaceDirectories(request));
  }

  private CompletableFuture<DirectoryComparison> admitNode(RegisterNodeRequest request)
      throws ChainFsException {
    return membership
        .checkCluster(request)
        .thenCompose(own -> awaitHistory(request))
        .thenCompose(confirmed -> checkAddressUnused(request))
        .thenCompose(unused -> listDisplacedNodes(request))
        .thenCompose(
            displacedNodes -> {
              DirectoryComparison comparison = compareDirectories(request, displacedNodes);
              if (comparison.listDifferences().isEmpty()) {
                return completedFuture(comparison);
              }
              // A deposed leader would keep the node waiting where no operator sees it.
              return context
                  .awaitReadBarrier(RequestClass.MEMBERSHIP)
                  .thenCompose(confirmed -> checkStorageIdUnused(request))
                  .thenCompose(unused -> waitingNodes.admitNode(comparison))
                  .thenApply(accepted -> comparison);
            });
  }

  private DirectoryComparison compareDirectories(
      RegisterNodeRequest request, List<NodeRecord> displacedNodes) {
    return new DirectoryComparison(
        request.toBuilder().clearOpenReplicas().clearLoad().build(),
        findOwnVacatedLocation(request).orElseGet(() -> getRecord(request)),
        displacedNodes);
  }

  /** A removed node that lacks a mount keeps its storage ID if it finds its journal or a copy. */
  private Optional<NodeRecord> findOwnVacatedLocation(RegisterNodeRequest request) {
    return streamLocationsWithOtherMount(request)
        .filter(location -> location.getStorageId() == request.getStorageId())
        .findFirst();
  }

  /** Unlike the registry's record, this one has the latest committed sequence number. */
  private NodeRecord getRecord(RegisterNodeRequest request) {
    return Objects.requireNonNullElse(
        runtime.getView().getNode(request.getStorageId()), NodeRecord.getDefaultInstance());
  }

  private CompletableFuture<Void> awaitHistory(RegisterNodeRequest request) {
    // The node may have returned with another IP address.
    runtime.getHostCache().refreshHost(request.getAddress());
    // A later leadership would accept these nodes as witnesses, although they know no other log.
    return registry.findNode(request.getStorageId()) == null || request.getJournalLost()
        ? history.awaitConfirmation()
        : completedFuture(null);
  }

  /** The request of a process that has ended may arrive after its successor has registered. */
  private CompletableFuture<Void> checkAddressUnused(RegisterNodeRequest request) {
    return selectNodes(
            registry.getNodes().stream().filter(node -> ownsAddress(node, request)).toList(),
            /* running= */ true)
        .thenCompose(
            owners ->
                owners.isEmpty()
                    ? completedFuture(null)
                    : refuseNode(
                        ErrorCode.NOT_REGISTERED,
                        "address=%s is in use by the running storageId=%d"
                            .formatted(request.getAddress(), owners.get(0).getStorageId())));
  }

  private static boolean ownsAddress(Node node, RegisterNodeRequest request) {
    return node.getStorageId() != request.getStorageId()
        && !node.getRecord().getReplaced()
        && node.getAddress().equals(request.getAddress());
  }

  /** A running node has locked its own directories, so equal paths lead to others. */
  private CompletableFuture<List<NodeRecord>> listDisplacedNodes(RegisterNodeRequest request) {
    List<NodeRecord> others =
        registry.getNodes().stream()
            .filter(node -> node.getStorageId() != request.getStorageId())
            // New disks may follow a decommissioned node without an operator, but a missing mount
            // not.
            .filter(
                node ->
                    !registry.isVacated(node)
                        || DirectoryComparison.hasOtherMount(request, node.getRecord()))
            .map(Node::getRecord)
            .toList();
    return selectNodes(
            DirectoryComparison.listLocationOwners(request, getRecord(request), others).stream()
                .map(owner -> Objects.requireNonNull(registry.findNode(owner.getStorageId())))
                .toList(),
            /* running= */ false)
        .thenApply(
            owners -> Stream.concat(owners.stream(), streamVacatedLocations(request)).toList());
  }

  /** A removed node's service may still start, and its mounts may be missing then. */
  private Stream<NodeRecord> streamVacatedLocations(RegisterNodeRequest request) {
    return streamLocationsWithOtherMount(request)
        .filter(location -> NodeSuccession.sharesLocation(location, request));
  }

  /** Returns the tombstones in which a path of an unrecorded node leads to another mount. */
  private Stream<NodeRecord> streamLocationsWithOtherMount(RegisterNodeRequest request) {
    return registry.findNode(request.getStorageId()) != null
        ? Stream.empty()
        : runtime.getView().listVacatedLocations().stream()
            .filter(location -> DirectoryComparison.hasOtherMount(request, location));
  }

  /** Probes the nodes. A process answers only while it is registered. */
  private CompletableFuture<List<NodeRecord>> selectNodes(List<Node> nodes, boolean running) {
    List<CompletableFuture<List<NodeRecord>>> probes =
        nodes.stream()
            .map(
                node ->
                    liveness
                        .checkReady(node)
                        .<List<NodeRecord>>handle(
                            (ready, error) ->
                                (error == null) == running ? List.of(node.getRecord()) : List.of()))
            .toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenApply(probed -> probes.stream().flatMap(probe -> probe.join().stream()).toList());
  }

  /**
   * Makes the request conditional on the boots of the nodes that it would displace, as the command
   * is on the node's own boot. The sender of a delayed request has ended, and does not repeat it.
   */
  private CompletableFuture<RegisterNodeResponse> registerIfCurrent(
      RegisterNodeRequest request, DirectoryComparison comparison) {
    long ownBootId = comparison.record().getBootId();
    long combinedBootId =
        registry.getNodes().stream()
            .filter(
                node ->
                    ownsAddress(node, request)
                        || node.getRecord()
                            .getPredecessorStorageIdsList()
                            .contains(request.getStorageId()))
            .mapToLong(successor -> successor.getRecord().getBootId())
            .reduce(ownBootId, (first, second) -> first ^ second);
    RegisterNodeRequest.Builder command =
        request.toBuilder()
            .clearLoad()
            .clearVolumeMissing()
            .clearJournalDamaged()
            .setDeclaredReplacement(!comparison.displacedNodes().isEmpty());
    if (request.hasExpectedBootId() && request.getBootId() != ownBootId) {
      if (combinedBootId != 0 && request.getExpectedBootId() != combinedBootId) {
        return completedFuture(
            RegisterNodeResponse.newBuilder().setRecordedBootId(combinedBootId).build());
      }
      // The command then has no effect if another registration has changed the compared record.
      command.setExpectedBootId(ownBootId);
    }
    return checkStorageIdUnused(request)
        .thenCompose(
            unused ->
                machines.commitIfDistinct(
                    comparison.request(), () -> commitRegistration(command.build(), comparison)));
  }

  private CompletableFuture<Void> checkStorageIdUnused(RegisterNodeRequest request) {
    Node node = registry.findNode(request.getStorageId());
    if (node == null || node.getRecord().getBootId() == request.getBootId()) {
      return completedFuture(null);
    }
    return selectNodes(List.of(node), /* running= */ true)
        .thenCompose(
            running ->
                running.isEmpty() || running.get(0).getBootId() == request.getBootId()
                    ? completedFuture(null)
                    : refuseNode(
                        ErrorCode.STORAGE_ID_IN_USE,
                        "storageId=%d is in use by the running node at %s, so the node at %s has a copy of its directories; start a new node on empty ones"
                            .formatted(
                                request.getStorageId(), node.getAddress(), request.getAddress())));
  }

  private CompletableFuture<RegisterNodeResponse> commitRegistration(
      RegisterNodeRequest request, DirectoryComparison comparison) {
    long storageId = request.getStorageId();
    return runtime
        .propose(Command.newBuilder().setRegisterNode(request), RequestClass.MEMBERSHIP)
        .thenApply(
            result -> {
              // A later command of the same log entry may have removed the node.
              Node node = registry.findNode(storageId);
              if (node != null && node.getRecord().getBootId() == request.getBootId()) {
                waitingNodes.recordCommit(comparison);
                logRegistration(node);
              }
              return result.getRegistration().toBuilder()
                  .setAuthority(context.createAuthority(storageId))
                  .setLastReplicaId(runtime.getView().getSummary().getLastReplicaId())
                  .addAllRevokedCertificateIds(listRevokedCertificateIds())
                  .build();
            });
  }

  private List<String> listRevokedCertificateIds() {
    return context.getRpcClient().findRevocations().stream()
        .flatMap(known -> known.getCertificateIds().stream())
        .limit(Revocations.MAX_SHARED_COUNT)
        .toList();
  }

  private void logRegistration(Node node) {
    runtime.countEvent(LeaderEvent.NODE_REGISTERED);
    if (node.getRecord().getUnverified()) {
      runtime.countEvent(LeaderEvent.NODE_OLD_DISK);
      logger.warn("Node {} registered with an old disk; its replicas count once verified", node);
    } else {
      logger.info("Node {} registered", node);
    }
  }

  /** A registration would end the streams of a node that serves from its other disks. */
  private CompletableFuture<Empty> replaceDirectories(RegisterNodeRequest request) {
    return context
        .awaitReadBarrier(RequestClass.MEMBERSHIP)
        .thenCompose(confirmed -> commitReplacement(request))
        .thenCompose(
            committed ->
                getRecord(request).getJournalFileSystem().equals(request.getJournalFileSystem())
                    ? completedFuture(Empty.getDefaultInstance())
                    : failedFuture(
                        new ChainFsException(
                            ErrorCode.NOT_REGISTERED,
                            "storageId=%d is not registered with bootId=%d"
                                .formatted(request.getStorageId(), request.getBootId()))));
  }

  private CompletableFuture<Void> commitReplacement(RegisterNodeRequest request) {
    // The journal of a running node is current, although a heartbeat may have overtaken the
    // request.
    DirectoryComparison comparison =
        compareDirectories(
            request.toBuilder().setDurableSequence(Long.MAX_VALUE).build(), List.of());
    if (comparison.record().getBootId() != request.getBootId()
        || comparison.listDifferences().isEmpty()) {
      return completedFuture(null);
    }
    RecordDirectoriesCommand.Builder command =
        RecordDirectoriesCommand.newBuilder()
            .setStorageId(request.getStorageId())
            .setBootId(request.getBootId())
            .addAllDirectories(request.getDirectoriesList())
            .addAllMountedDirectories(request.getMountedDirectoriesList())
            .setJournalFileSystem(request.getJournalFileSystem());
    return waitingNodes
        .admitNode(comparison)
        .thenCompose(
            accepted ->
                runtime.propose(
                    Command.newBuilder().setRecordDirectories(command), RequestClass.MEMBERSHIP))
        .thenRun(
            () -> {
              if (getRecord(request).getBootId() == request.getBootId()) {
                waitingNodes.recordCommit(comparison);
              }
            });
  }

  private static <T> CompletableFuture<T> refuseNode(ErrorCode code, String message) {
    logger.warn("Refused a storage node: {}", message);
    return failedFuture(new ChainFsException(code, message));
  }
}
