package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.runtime.LeaderEvent;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.NodeRecord;
import io.chainfs.metadata.service.context.LeaderContext;
import io.chainfs.metadata.state.node.NodeTable;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Compares this member's log with the entries that storage nodes have witnessed. Members that all
 * start on old directories agree with each other, so only a storage node can reveal that.
 *
 * <p>Three hosts confirm a log, because two may have been down since a disk snapshot was taken.
 * Fewer suffice if a start without two hosts leaves no more, and one after a mere change of the
 * leader. A log from a copied directory needs all nodes.
 */
public final class HistoryVerifier {
  /** The other nodes answer through their registrations and heartbeats. */
  private static final int MAX_QUERIED_NODE_COUNT = 8;

  private static final Duration ROUND_DURATION = Duration.ofSeconds(1);

  private final LeaderRuntime runtime;
  private final LeaderContext context;
  private final AtomicBoolean historyConfirmed;

  private final NodeRegistry registry;

  /** The nodes that have yet to answer for a log from a copy. */
  private final Set<Long> silentStorageIds = new TreeSet<>();

  private final Set<Long> answeredStorageIds = new HashSet<>();
  private final Set<String> witnessHosts = new HashSet<>();

  private volatile boolean confirmed;
  private CompletableFuture<Void> round = CompletableFuture.completedFuture(null);

  /** {@code historyConfirmed} lives as long as the process, so later leaderships do not wait. */
  public HistoryVerifier(
      LeaderRuntime runtime, NodeRegistry registry, AtomicBoolean historyConfirmed) {
    this.runtime = runtime;
    this.historyConfirmed = historyConfirmed;
    context = runtime.getContext();
    this.registry = registry;
    if (registry.getNodes().isEmpty()) {
      historyConfirmed.set(true);
    }
    if (context.isLogFromCopy()) {
      registry.getNodes().forEach(node -> silentStorageIds.add(node.getStorageId()));
    }
    removeRetiredNodes();
    tryConfirm();
  }

  /** Thread-safe. */
  public boolean isConfirmed() {
    return confirmed;
  }

  /** Completes once the nodes have confirmed the log, or fails with {@code UNAVAILABLE} for now. */
  public CompletableFuture<Void> awaitConfirmation() {
    if (round.isDone()) {
      removeRetiredNodes();
    }
    if (!historyConfirmed.get() && (areRestoredNodesRetired() || hasEnoughWitnesses())) {
      historyConfirmed.set(true);
    }
    if (tryConfirm()) {
      return CompletableFuture.completedFuture(null);
    }
    if (round.isDone()) {
      round = new CompletableFuture<>();
      (silentStorageIds.isEmpty() ? listUnansweredNodes() : listSilentNodes())
          .stream().limit(MAX_QUERIED_NODE_COUNT).forEach(this::queryNode);
      ChainFsException error = createUnconfirmedError();
      runtime.schedule(ROUND_DURATION, () -> round.completeExceptionally(error));
    }
    return round;
  }

  /** A leader behind a witness is deposed or has lost history. The node tries another member. */
  void checkWitness(
      long storageId, long witnessedLogIndex, long witnessedLogTerm, boolean journalLost)
      throws ChainFsException {
    long appliedIndex = runtime.getView().getAppliedIndex();
    if (hasMissedRestore(storageId)
        && !runtime.getView().containsEntry(witnessedLogIndex, witnessedLogTerm)) {
      runtime.countEvent(LeaderEvent.NODE_AHEAD_OF_LEADER);
      throw new ChainFsException(
          ErrorCode.NOT_LEADER,
          "storageId=%d missed the restore of this metadata, and has witnessedLogIndex=%d of another history; empty its directories, or keep it running and run 'chainfs metadata --restore' on the directory of the member to keep"
              .formatted(storageId, witnessedLogIndex));
    }
    if (witnessedLogIndex > appliedIndex) {
      runtime.countEvent(LeaderEvent.NODE_AHEAD_OF_LEADER);
      context.reportWitnessedIndex(witnessedLogIndex, "storageId=" + storageId);
      throw new ChainFsException(
          ErrorCode.NOT_LEADER,
          "appliedIndex=%d is below witnessedLogIndex=%d of storageId=%d"
              .formatted(appliedIndex, witnessedLogIndex, storageId));
    }
    if (!context.getView().containsEntry(witnessedLogIndex, witnessedLogTerm)) {
      context.reportForkedHistory(witnessedLogIndex, "storageId=" + storageId);
      throw new ChainFsException(
          ErrorCode.NOT_LEADER,
          "this member has another entry at witnessedLogIndex=%d of storageId=%d"
              .formatted(witnessedLogIndex, storageId));
    }
    silentStorageIds.remove(storageId);
    if (!historyConfirmed.get()) {
      recordAnswer(storageId, journalLost);
    }
    if (tryConfirm() && !round.isDone()) {
      runtime.execute(() -> round.complete(null));
    }
  }

  /**
   * Such a node may have served another restore of the source, which only clocks order against this
   * one. Its entry is then no evidence that this log is old.
   */
  private boolean hasMissedRestore(long storageId) {
    NodeRecord node = runtime.getView().getNode(storageId);
    return node == null
        ? runtime.getView().getSummary().getRestoreFloor() != 0
        : NodeTable.hasMissedRestore(node);
  }

  private boolean tryConfirm() {
    confirmed = historyConfirmed.get() && silentStorageIds.isEmpty();
    if (confirmed) {
      context.announceConfirmedLog();
    }
    if (confirmed && context.isLogFromCopy()) {
      context.confirmCopiedLog();
    }
    return confirmed;
  }

  private void removeRetiredNodes() {
    silentStorageIds.removeIf(
        storageId -> {
          Node node = registry.findNode(storageId);
          return node == null || registry.isRetired(node.getRecord());
        });
  }

  private List<Node> listSilentNodes() {
    return silentStorageIds.stream().map(registry::findNode).filter(Objects::nonNull).toList();
  }

  /** A decommission declares a silent node lost, which the data survives for up to two hosts. */
  private boolean canDecommissionSilentNodes() {
    return historyConfirmed.get()
        && listSilentNodes().stream().map(Node::getHost).distinct().count() < Limits.REPLICA_COUNT;
  }

  /**
   * A lost journal may have held later entries. After a restore, such nodes and those that are
   * newer than its source may be the only ones left.
   */
  private void recordAnswer(long storageId, boolean journalLost) {
    Node node = registry.findNode(storageId);
    if (node != null) {
      answeredStorageIds.add(storageId);
      if (!journalLost) {
        witnessHosts.add(node.getHost());
      }
    }
    if (awaitsFirstRegistration() || hasEnoughWitnesses()) {
      historyConfirmed.set(true);
    }
  }

  private boolean hasEnoughWitnesses() {
    if (witnessHosts.isEmpty()) {
      return false;
    }
    Set<String> silentHosts =
        listUnansweredNodes().stream()
            // Another node's start at the same address replaces a node without an operator.
            .filter(
                node -> !registry.isRetired(node.getRecord().toBuilder().clearReplaced().build()))
            .map(Node::getHost)
            .filter(host -> !witnessHosts.contains(host))
            .collect(Collectors.toSet());
    return context.hasFollowedConfirmedLeader()
        || witnessHosts.size() >= Limits.REPLICA_COUNT
        || silentHosts.size() < Limits.REPLICA_COUNT;
  }

  private List<Node> listUnansweredNodes() {
    return registry.getNodes().stream()
        .filter(node -> !answeredStorageIds.contains(node.getStorageId()))
        .toList();
  }

  private boolean awaitsFirstRegistration() {
    return registry.getNodes().stream().map(Node::getRecord).allMatch(NodeTable::needsRegistration);
  }

  /** Like {@link #awaitConfirmation}, unless decommissions can replace the confirmation. */
  public CompletableFuture<Void> awaitDecommissionPermission() {
    return awaitsFirstRegistration()
            || canDecommissionSilentNodes()
            || (!witnessHosts.isEmpty() && silentStorageIds.isEmpty())
        ? CompletableFuture.completedFuture(null)
        : awaitConfirmation();
  }

  private boolean areRestoredNodesRetired() {
    return awaitsFirstRegistration()
        && registry.getNodes().stream().allMatch(node -> registry.isRetired(node.getRecord()));
  }

  private void queryNode(Node node) {
    runtime.handleResult(
        context
            .getRpcClient()
            .call(
                node.getAddress(),
                StorageMethods.GET_WITNESSED_HISTORY,
                Empty.getDefaultInstance(),
                ROUND_DURATION),
        this::checkAnswer,
        error -> {});
  }

  private void checkAnswer(Authority history) {
    if (runtime.getView().isOwnNode(history.getStorageId(), history.getClusterUuid())) {
      try {
        checkWitness(
            history.getStorageId(),
            history.getLogIndex(),
            history.getLogTerm(),
            // A node of 0.3.0 reports the loss only in its registration.
            !history.hasJournalLost() || history.getJournalLost());
      } catch (ChainFsException e) {
        // The witness has been reported, so this member stops unless it was deposed.
      }
    }
  }

  private ChainFsException createUnconfirmedError() {
    if (!silentStorageIds.isEmpty()) {
      return new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "the metadata may be an old copy, because metadata.directory was copied and silentNodeCount=%d storage nodes have not confirmed its log, such as %s; start them, or if they are gone, run %s'chainfs metadata --restore' on the most recent member's directory"
              .formatted(
                  silentStorageIds.size(),
                  listSilentNodes().stream()
                      .limit(MAX_QUERIED_NODE_COUNT)
                      .map(Node::getName)
                      .toList(),
                  canDecommissionSilentNodes()
                      ? "'chainfs admin decommission' for each, or "
                      : ""));
    }
    if (!witnessHosts.isEmpty()) {
      return new ChainFsException(
          ErrorCode.UNAVAILABLE,
          "the metadata may be an old copy, because only hostCount=%d storage hosts have confirmed its log since this member started; start more nodes, such as %s, or run 'chainfs admin decommission' for those that are gone"
              .formatted(
                  witnessHosts.size(),
                  listUnansweredNodes().stream()
                      .limit(MAX_QUERIED_NODE_COUNT)
                      .map(Node::getName)
                      .toList()));
    }
    return new ChainFsException(
        ErrorCode.UNAVAILABLE,
        "the metadata may be an old copy, because none of nodeCount=%d storage nodes has confirmed its log since this member started; start one, such as %s, or if all are gone, run %s for each"
            .formatted(
                registry.getNodes().size(),
                registry.getNodes().iterator().next().getAddress(),
                awaitsFirstRegistration()
                    ? "'chainfs admin decommission'"
                    : "'chainfs metadata --restore' on a member's directory, with --lost"));
  }
}
