package io.chainfs.metadata.leader.registration;

import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.DirectoryChange;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.RegisterNodeRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes whose directories have changed. They repeat their requests, so this is soft state, and
 * an acceptance takes effect only through the registration that it admits.
 */
public final class WaitingNodes {
  private static final Logger logger = LoggerFactory.getLogger(WaitingNodes.class);

  /** A node's first request may be followed by probes that time out. */
  private static final long MAX_ENTRY_TIMEOUT_MILLIS = 10_000;

  private static final long MIN_ENTRY_TIMEOUT_MILLIS = 1500;

  private static final Duration ACCEPTANCE_TIMEOUT = Duration.ofSeconds(15);

  /** Operators wait for these states, so a change appears only in their reason. */
  private static final Set<NodeState> PLANNED_STATES =
      Set.of(
          NodeState.NODE_MAINTENANCE,
          NodeState.NODE_DECOMMISSIONING,
          NodeState.NODE_DECOMMISSIONED);

  private static final class Entry {
    final DirectoryComparison comparison;
    final long changeId;
    long requestMillis;

    /** Follows the node's pace, so that no operator sees the entry of an ended process for long. */
    long timeoutMillis = MAX_ENTRY_TIMEOUT_MILLIS;

    /** Incomplete from an operator's acceptance until the directories are committed. */
    CompletableFuture<Void> acceptance = CompletableFuture.completedFuture(null);

    Entry(DirectoryComparison comparison) {
      this.comparison = comparison;
      changeId = comparison.getChangeId();
    }
  }

  private final LeaderRuntime runtime;
  private final Map<String, Entry> entriesByAddress = new LinkedHashMap<>();

  public WaitingNodes(LeaderRuntime runtime) {
    this.runtime = runtime;
  }

  /** Marks the waiting nodes among {@code recordedNodes}, and adds those without a record. */
  public List<NodeInfo> markNodes(List<NodeInfo> recordedNodes) {
    Map<Long, NodeInfo> nodes = new LinkedHashMap<>();
    recordedNodes.forEach(node -> nodes.put(node.getStorageId(), node));
    for (Entry entry : streamEntries().toList()) {
      RegisterNodeRequest request = entry.comparison.request();
      NodeInfo unrecorded =
          NodeInfo.newBuilder()
              .setStorageId(request.getStorageId())
              .setHeartbeatAgeMillis(-1)
              .build();
      NodeInfo node = nodes.getOrDefault(request.getStorageId(), unrecorded);
      boolean planned = PLANNED_STATES.contains(node.getState());
      String reason = String.join("; ", entry.comparison.listDifferences());
      nodes.put(
          request.getStorageId(),
          node.toBuilder()
              .setAddress(request.getAddress())
              .setHost(request.getHost())
              .setRack(request.getRack())
              .setState(planned ? node.getState() : NodeState.NODE_CHANGED)
              .setStateReason(
                  planned ? (node.getStateReason() + " (changed: " + reason + ")").strip() : reason)
              .setDirectoryChange(
                  DirectoryChange.newBuilder()
                      .setChangeId(entry.changeId)
                      .setMoved(entry.comparison.isMoved()))
              .build());
    }
    return List.copyOf(nodes.values());
  }

  /** Fails with {@code NOT_REGISTERED}, which a node retries, until any difference is accepted. */
  CompletableFuture<Void> admitNode(DirectoryComparison comparison) {
    List<String> differences = comparison.listDifferences();
    if (differences.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    String address = comparison.request().getAddress();
    String message =
        "the directories of the node at %s have changed: %s. Mount its disks and restart it. If the change is intended, run 'chainfs admin accept-directories %s'"
            .formatted(address, String.join("; ", differences), address);
    Entry entry = entriesByAddress.get(address);
    if (entry != null && entry.changeId == comparison.getChangeId()) {
      long intervalMillis = runtime.getTimeMillis() - entry.requestMillis;
      entry.timeoutMillis =
          Math.min(MAX_ENTRY_TIMEOUT_MILLIS, MIN_ENTRY_TIMEOUT_MILLIS + 2 * intervalMillis);
    } else {
      logger.warn("A storage node waits, because {}", message);
      removeEntry(address);
      entriesByAddress.values().removeIf(other -> isExpired(other) && other.acceptance.isDone());
      entry = new Entry(comparison);
      entriesByAddress.put(address, entry);
    }
    entry.requestMillis = runtime.getTimeMillis();
    return entry.acceptance.isDone()
        ? CompletableFuture.failedFuture(new ChainFsException(ErrorCode.NOT_REGISTERED, message))
        : CompletableFuture.completedFuture(null);
  }

  /** Ends the wait at the address of a node whose directories are committed. */
  void recordCommit(DirectoryComparison comparison) {
    String address = comparison.request().getAddress();
    Entry entry = entriesByAddress.get(address);
    if (entry != null && entry.changeId == comparison.getChangeId()) {
      entry.acceptance.complete(null);
    }
    removeEntry(address);
  }

  private void removeEntry(String address) {
    Entry entry = entriesByAddress.remove(address);
    if (entry != null) {
      entry.acceptance.completeExceptionally(createUnknownChangeError());
    }
  }

  Optional<DirectoryComparison> findNode(long storageId) {
    return streamEntries()
        .map(entry -> entry.comparison)
        .filter(comparison -> comparison.request().getStorageId() == storageId)
        .findFirst();
  }

  Stream<DirectoryComparison> streamChanges() {
    return streamEntries().map(entry -> entry.comparison);
  }

  Optional<DirectoryComparison> findChange(long changeId) {
    return findEntry(changeId).map(entry -> entry.comparison);
  }

  /** Completes once the change is committed. After a failure, the node waits as before. */
  CompletableFuture<Void> acceptChange(long changeId) {
    Entry entry = findEntry(changeId).orElse(null);
    if (entry == null) {
      return CompletableFuture.failedFuture(createUnknownChangeError());
    }
    if (entry.acceptance.isDone()) {
      CompletableFuture<Void> acceptance = new CompletableFuture<>();
      ChainFsException timeout =
          new ChainFsException(
              ErrorCode.NOT_REGISTERED,
              "the node at %s has not registered these directories within %d s; see its log"
                  .formatted(
                      entry.comparison.request().getAddress(), ACCEPTANCE_TIMEOUT.toSeconds()));
      runtime.schedule(ACCEPTANCE_TIMEOUT, () -> acceptance.completeExceptionally(timeout));
      entry.acceptance = acceptance;
    }
    return entry.acceptance;
  }

  static ChainFsException createUnknownChangeError() {
    return new ChainFsException(
        ErrorCode.NOT_REGISTERED,
        "the node no longer waits with these directories; see 'chainfs admin nodes'");
  }

  private Optional<Entry> findEntry(long changeId) {
    return streamEntries().filter(entry -> entry.changeId == changeId).findFirst();
  }

  private Stream<Entry> streamEntries() {
    return entriesByAddress.values().stream().filter(entry -> !isExpired(entry));
  }

  private boolean isExpired(Entry entry) {
    return runtime.getTimeMillis() - entry.requestMillis > entry.timeoutMillis;
  }
}
