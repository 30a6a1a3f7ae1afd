package io.chainfs.metadata.leader.call;

import io.chainfs.metadata.leader.node.NodeSet;
import io.chainfs.metadata.leader.node.NodeView;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.RecordInventoryCommand;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListReplicasRequest;
import io.chainfs.protocol.message.ListReplicasResponse;
import io.chainfs.protocol.message.ReplicaReport;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks nodes, once, whether they hold the replicas that block records attribute to them. */
public final class ReplicaQuery {
  /** Sends one query to a node. */
  public interface Lister {
    CompletableFuture<ListReplicasResponse> listReplicas(
        NodeView node, ListReplicasRequest.Builder request);
  }

  private static final int MAX_PAGE_SIZE = 32;

  private final NodeSet<?> nodes;
  private final Lister lister;
  private final long verifiedSuffixBytes;
  private final Map<Long, NodeQuery> queries = new LinkedHashMap<>();
  private final Set<Long> confirmedReplicaIds = new HashSet<>();

  public ReplicaQuery(NodeSet<?> nodes, NodeClient nodeClient) {
    this(nodes, nodeClient, 0);
  }

  /**
   * A node reads up to {@code verifiedSuffixBytes} at the end of a replica before it confirms it.
   */
  public ReplicaQuery(NodeSet<?> nodes, NodeClient nodeClient, long verifiedSuffixBytes) {
    this(nodes, nodeClient::listReplicas, verifiedSuffixBytes);
  }

  public ReplicaQuery(NodeSet<?> nodes, Lister lister) {
    this(nodes, lister, 0);
  }

  public ReplicaQuery(NodeSet<?> nodes, Lister lister, long verifiedSuffixBytes) {
    this.verifiedSuffixBytes = verifiedSuffixBytes;
    this.nodes = nodes;
    this.lister = lister;
  }

  /** Must precede {@link #queryNodes}. */
  public void addReplica(BlockRecord block, ReplicaRecord replica) {
    queries
        .computeIfAbsent(replica.getStorageId(), unused -> new NodeQuery(nodes.getNode(replica)))
        .remainingBlocks
        .put(replica.getReplicaId(), block);
  }

  /** Completes with the IDs of the intact replicas. A node whose call fails confirms no more. */
  public CompletableFuture<Set<Long>> queryNodes() {
    return CompletableFuture.allOf(
            queries.values().stream()
                .map(NodeQuery::listNextPage)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> confirmedReplicaIds);
  }

  /** Returns whether each replica is either confirmed or in {@link #listLosses}. */
  public boolean isAnswered() {
    return queries.values().stream()
        .allMatch(query -> query.remainingBlocks.isEmpty() && !query.hasUnverifiedReplica);
  }

  /** Returns whether the node has refused the connection or does not serve. */
  public boolean isUnavailable(NodeView node) {
    NodeQuery query = queries.get(node.getStorageId());
    return query != null && query.unavailable;
  }

  /** Returns a command for each node that has reported an absent or damaged replica. */
  public List<RecordInventoryCommand> listLosses() {
    return queries.values().stream()
        .map(query -> query.losses.build())
        .filter(
            losses -> losses.getAbsentReplicaIdsCount() + losses.getDamagedReplicaIdsCount() > 0)
        .toList();
  }

  private final class NodeQuery {
    private final NodeView node;
    private final RecordInventoryCommand.Builder losses = RecordInventoryCommand.newBuilder();

    /** By replica ID. */
    private final NavigableMap<Long, BlockRecord> remainingBlocks = new TreeMap<>();

    private boolean unavailable;
    private boolean hasUnverifiedReplica;

    NodeQuery(NodeView node) {
      this.node = node;
      losses.setStorageId(node.getStorageId()).setBootId(node.getRecord().getBootId());
    }

    CompletableFuture<Void> listNextPage() {
      ListReplicasRequest.Builder request =
          ListReplicasRequest.newBuilder()
              .setStartAfterReplicaId(remainingBlocks.firstKey() - 1)
              .setLimit(Math.min(MAX_PAGE_SIZE, remainingBlocks.size()));
      if (verifiedSuffixBytes > 0) {
        request
            .setVerifiedSuffixBytes(verifiedSuffixBytes)
            .addAllVerifiedReplicaIds(remainingBlocks.keySet());
      }
      return lister
          .listReplicas(node, request)
          .handle(
              (page, error) -> {
                unavailable =
                    error != null
                        && ChainFsException.from(error).getCode() == ErrorCode.UNAVAILABLE;
                return error == null && !comparePage(page);
              })
          .thenCompose(
              hasMore -> hasMore ? listNextPage() : CompletableFuture.completedFuture(null));
    }

    /** Returns whether no replica remains. */
    private boolean comparePage(ListReplicasResponse page) {
      long endId = 0;
      for (ReplicaReport report : page.getReplicasList()) {
        endId = report.getReplicaId();
        BlockRecord block = remainingBlocks.remove(endId);
        if (block == null) {
          continue;
        }
        if (!Blocks.isIntact(block, report)) {
          losses.addDamagedReplicaIds(endId);
        } else if (verifiedSuffixBytes == 0 || page.getReplicasVerified()) {
          confirmedReplicaIds.add(endId);
        } else {
          hasUnverifiedReplica = true;
        }
      }
      Set<Long> absentIds =
          remainingBlocks.headMap(page.getHasMore() ? endId : Long.MAX_VALUE, true).keySet();
      losses.addAllAbsentReplicaIds(absentIds);
      absentIds.clear();
      return remainingBlocks.isEmpty();
    }
  }
}
