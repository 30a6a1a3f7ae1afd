package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.service.runtime.RequestClass;
import io.chainfs.metadata.state.node.NodeSuccession;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses a node whose disks are all unmounted, which only its address or its paths reveal. */
record LocationCheck(LeaderContext context, NodeRegistry registry, LivenessMonitor liveness) {
  private static final Logger logger = LoggerFactory.getLogger(LocationCheck.class);

  /** The request of a process that has ended may arrive after its successor has registered. */
  CompletableFuture<Void> checkAddressUnused(RegisterNodeRequest request) {
    return CompletableFuture.allOf(
        registry.getNodes().stream()
            .filter(node -> ownsAddress(node, request))
            .map(this::requireStopped)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns the other nodes that have the request's address, or have replaced its node. */
  List<Node> listSuccessors(RegisterNodeRequest request) {
    return registry.getNodes().stream()
        .filter(
            node ->
                ownsAddress(node, request)
                    || node.record.getPredecessorStorageIdsList().contains(request.getStorageId()))
        .toList();
  }

  private static boolean ownsAddress(Node node, RegisterNodeRequest request) {
    return node.getStorageId() != request.getStorageId()
        && !node.record.getReplaced()
        && node.getAddress().equals(request.getAddress());
  }

  private CompletableFuture<Void> requireStopped(Node owner) {
    return liveness
        .checkReady(owner)
        .handle((ready, error) -> error == null)
        .thenCompose(
            running ->
                running
                    ? createRefusal(
                        ErrorCode.NOT_REGISTERED,
                        "address=%s is in use by the running storageId=%d"
                            .formatted(owner.getAddress(), owner.getStorageId()))
                    : CompletableFuture.completedFuture(null));
  }

  CompletableFuture<Void> checkLocationUnused(RegisterNodeRequest request) {
    if (listOwners(request).isEmpty() && listUnmountedDirectories(request).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // The refusal stops the node, so a deposed leader must not send it.
    return context
        .awaitReadBarrier(RequestClass.MEMBERSHIP)
        .thenCompose(confirmed -> requireMounts(request))
        .thenCompose(
            confirmed ->
                CompletableFuture.allOf(
                    listOwners(request).stream()
                        .map(owner -> requireRunningElsewhere(owner, request))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** A mount point may hold the original of the files that were copied onto its disk. */
  private List<String> listUnmountedDirectories(RegisterNodeRequest request) {
    Node node = registry.findNode(request.getStorageId());
    if (node == null) {
      return List.of();
    }
    NodeRecord record = node.getRecordWithDirectories();
    List<String> declared =
        request.getDeclarationTimeNanos() >= record.getStartTimeNanos()
            ? request.getDeclaredDirectoriesList()
            : List.of();
    return record.getMountedDirectoriesList().stream()
        .filter(path -> request.getDirectoriesList().contains(path) && !declared.contains(path))
        .filter(
            path ->
                !request.getMountedDirectoriesList().contains(path)
                    || (path.equals(request.getDirectories(0))
                        && hasOldJournalOnOtherFileSystem(record, request)))
        .toList();
  }

  /**
   * Neither condition suffices: a disk can be rolled back, and a reboot can renumber devices. The
   * node itself checks its data directories against the journal, and a lost journal against them.
   */
  private boolean hasOldJournalOnOtherFileSystem(NodeRecord record, RegisterNodeRequest request) {
    // A committed sequence number does not refresh the registry's record.
    NodeRecord committed = context.getView().getNode(record.getStorageId());
    boolean old =
        request.getJournalLost()
            ? request.getJournalSuperseded()
            : committed != null && request.getDurableSequence() < committed.getDurableSequence();
    return old && !request.getJournalFileSystem().equals(record.getJournalFileSystem());
  }

  private CompletableFuture<Void> requireMounts(RegisterNodeRequest request) {
    List<String> unmounted = listUnmountedDirectories(request);
    if (unmounted.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return createRefusal(
        ErrorCode.STORAGE_ID_IN_USE,
        "directories=%s of storageId=%d were on separate mounts, but are on the root file system now, or have an older journal on another file system. Mount its disks. If they have been moved or restored, create the file 'replaced' in each of these directories"
            .formatted(unmounted, request.getStorageId()));
  }

  /** Below feature level 4, a replacement recorded neither predecessors nor hidden nodes. */
  private boolean mayBeUnrecordedSuccessor(Node node, RegisterNodeRequest request) {
    Node returning = registry.findNode(request.getStorageId());
    return context.getView().getSummary().getFormatVersion() >= 4
        && (returning == null
            || (returning.record.getDirectoriesCount() == 0
                // A successor at another address did not mark the record as replaced.
                && (returning.record.getReplaced()
                    || !node.getAddress().equals(request.getAddress()))))
        && node.record.getPredecessorStorageIdsCount() == 0
        // A restored record may be older than the returning node.
        && node.record.getBootId() != 0
        && !node.record.getReplaced()
        && node.getHost().equals(request.getHost())
        && !registry.isVacated(node);
  }

  /** Returns the nodes that the request would displace without an operator's declaration. */
  private List<Node> listOwners(RegisterNodeRequest request) {
    boolean isNew =
        request.getClusterId().isEmpty() && registry.findNode(request.getStorageId()) == null;
    return registry.getNodes().stream()
        .filter(node -> !isDeclaredReplaced(node, request))
        .filter(
            node ->
                isNew
                    ? !registry.isVacated(node)
                    : node.record.getHiddenStorageIdsList().contains(request.getStorageId())
                        || mayBeUnrecordedSuccessor(node, request))
        .filter(
            node ->
                NodeSuccession.sharesLocation(node.record, request)
                    || (isNew && mayShareDirectory(node, request)))
        .toList();
  }

  /** A declaration that precedes the node's last start was hidden by one of its mounts. */
  private static boolean isDeclaredReplaced(Node node, RegisterNodeRequest request) {
    NodeRecord record = node.getRecordWithDirectories();
    return request.getDeclaredReplacement()
        && (request.getDeclarationTimeNanos() == 0
            || request.getDeclarationTimeNanos() >= record.getStartTimeNanos()
            || !NodeSuccession.sharesLocation(record, request));
  }

  /**
   * A record has no directories until its node registers or sends a heartbeat at feature level 4.
   */
  private boolean mayShareDirectory(Node node, RegisterNodeRequest request) {
    return node.record.getDirectoriesCount() == 0
        && node.getHost().equals(request.getHost())
        && !isReplacedOnItsHost(node);
  }

  /** Another host that takes a node's address does not take its directories. */
  private boolean isReplacedOnItsHost(Node node) {
    return node.record.getReplaced()
        && registry.getNodes().stream()
            .anyMatch(
                other ->
                    other.getStorageId() != node.getStorageId()
                        && other.getAddress().equals(node.getAddress())
                        && other.getHost().equals(node.getHost()));
  }

  /** A running owner has locked its own directories, so equal paths lead to others. */
  private CompletableFuture<?> requireRunningElsewhere(Node owner, RegisterNodeRequest request) {
    if (owner.getAddress().equals(request.getAddress())) {
      return refuseNode(owner, request, ErrorCode.STORAGE_ID_IN_USE);
    }
    // An owner that counts as reachable may be starting, so the node repeats its request.
    return liveness
        .checkReady(owner)
        .exceptionallyCompose(
            error ->
                refuseNode(
                    owner,
                    request,
                    owner.isReachable() ? ErrorCode.NOT_REGISTERED : ErrorCode.STORAGE_ID_IN_USE));
  }

  private static <T> CompletableFuture<T> refuseNode(
      Node owner, RegisterNodeRequest request, ErrorCode code) {
    String message =
        "address=%s or directories=%s on host=%s belong to storageId=%d, but the node lacks its files. Mount its disks. If they are mounted or permanently lost, create the file 'replaced' in each of these directories, with a modification time after epochSecond=%d"
            .formatted(
                request.getAddress(),
                request.getDirectoriesList(),
                request.getHost(),
                owner.getStorageId(),
                owner.getRecordWithDirectories().getStartTimeNanos() / 1_000_000_000);
    return createRefusal(code, message);
  }

  private static <T> CompletableFuture<T> createRefusal(ErrorCode code, String message) {
    logger.warn("Refused a storage node: {}", message);
    return CompletableFuture.failedFuture(new ChainFsException(code, message));
  }
}
