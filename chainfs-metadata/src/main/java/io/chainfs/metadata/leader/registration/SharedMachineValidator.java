package io.chainfs.metadata.leader.registration;

import io.chainfs.metadata.leader.health.LivenessMonitor;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.DirectorySets;
import io.chainfs.protocol.message.DirectorySet;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps nodes that share a kernel, as containers do, from counting as different hosts by default.
 * Only an explicit {@code node.host} on each of them can say otherwise.
 */
public final class SharedMachineValidator implements NodeRegistry.Listener {
  private final LeaderContext context;
  private final NodeRegistry registry;
  private final LivenessMonitor liveness;

  /** Nodes that start together have no records yet. */
  private final List<RegisterNodeRequest> pendingRequests = new ArrayList<>();

  /** The result of {@link #listConflicts} by storage ID, so that a heartbeat decodes nothing. */
  private final Map<Long, List<Node>> conflictsByStorageId = new HashMap<>();

  public SharedMachineValidator(
      LeaderContext context, NodeRegistry registry, LivenessMonitor liveness) {
    this.context = context;
    this.registry = registry;
    this.liveness = liveness;
    registry.addListener(this);
  }

  @Override
  public void onNodeRegistered(Node node) {
    // Clearing all entries would make a cluster's start cubic in its number of nodes.
    onNodeRemoved(node);
    listConflicts(node.getStorageId(), node.getHost(), node.getRecord().getJournalFileSystem())
        .forEach(other -> conflictsByStorageId.remove(other.getStorageId()));
  }

  @Override
  public void onNodeRemoved(Node node) {
    conflictsByStorageId.remove(node.getStorageId());
    conflictsByStorageId.values().removeIf(conflicts -> conflicts.contains(node));
  }

  /**
   * Returns whether a serving node must register again, and so pass this check. Another node of its
   * machine may have registered while it was paused or cut off.
   */
  public boolean needsRegistration(Node node) {
    return conflictsByStorageId
        .computeIfAbsent(
            node.getStorageId(),
            storageId ->
                listConflicts(storageId, node.getHost(), node.getRecord().getJournalFileSystem()))
        .stream()
        .anyMatch(other -> other.isReachable() && other.hasSentHeartbeat());
  }

  private List<Node> listConflicts(long storageId, String host, String encodedSet) {
    DirectorySet machine = decodeSet(encodedSet);
    return registry.getNodes().stream()
        .filter(other -> other.getStorageId() != storageId && !other.getHost().equals(host))
        .filter(other -> isAmbiguous(machine, other.getRecord().getJournalFileSystem()))
        .toList();
  }

  /** A node that is down does not count, because it is checked when it returns. */
  <T> CompletableFuture<T> commitIfDistinct(
      RegisterNodeRequest request, Supplier<CompletableFuture<T>> commit) {
    for (Node node :
        listConflicts(request.getStorageId(), request.getHost(), request.getJournalFileSystem())) {
      if (node.isReachable()) {
        return refuseNode(request, node);
      }
    }
    DirectorySet machine = decodeSet(request.getJournalFileSystem());
    for (RegisterNodeRequest other : pendingRequests) {
      if (!other.getHost().equals(request.getHost())
          && isAmbiguous(machine, other.getJournalFileSystem())) {
        return CompletableFuture.failedFuture(
            createRefusal(ErrorCode.NOT_REGISTERED, request, other.getAddress(), other.getHost()));
      }
    }
    pendingRequests.add(request);
    return commit.get().whenComplete((result, error) -> pendingRequests.remove(request));
  }

  private static boolean isAmbiguous(DirectorySet machine, String otherEncodedSet) {
    DirectorySet other = decodeSet(otherEncodedSet);
    return (machine.getDefaultHost() || other.getDefaultHost())
        && machine.getKernelBootId().equals(other.getKernelBootId());
  }

  private static DirectorySet decodeSet(String text) {
    return DirectorySets.decode(text).orElse(DirectorySet.getDefaultInstance());
  }

  /** Stops the node only if the other one runs now. Otherwise the node repeats its request. */
  private <T> CompletableFuture<T> refuseNode(RegisterNodeRequest request, Node other) {
    String address = other.getAddress();
    String host = other.getHost();
    return context
        .awaitReadBarrier(RequestClass.MEMBERSHIP)
        .thenCompose(confirmed -> liveness.checkReady(other))
        .handle(
            (ready, error) ->
                error == null && other.getHost().equals(host)
                    ? ErrorCode.INVALID_ARGUMENT
                    : ErrorCode.NOT_REGISTERED)
        .thenCompose(
            code -> CompletableFuture.failedFuture(createRefusal(code, request, address, host)));
  }

  private static ChainFsException createRefusal(
      ErrorCode code, RegisterNodeRequest request, String otherAddress, String otherHost) {
    return new ChainFsException(
        code,
        "the nodes at %s and %s run on one machine, but would count as host=%s and host=%s, so one failure could lose two replicas of a block. Set node.host to the machine's name on both"
            .formatted(request.getAddress(), otherAddress, request.getHost(), otherHost));
  }
}
