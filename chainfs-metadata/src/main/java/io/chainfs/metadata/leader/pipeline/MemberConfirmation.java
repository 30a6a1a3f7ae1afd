package io.chainfs.metadata.leader.pipeline;

import io.chainfs.metadata.leader.call.NodeCallRouter;
import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.health.NodeRegistry;
import io.chainfs.metadata.leader.runtime.LeaderRuntime;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks a member of an open block's pipeline whether it runs and holds a length. */
public final class MemberConfirmation {
  /** For a node that answers probes, so that its overload causes no copy. */
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  private final LeaderRuntime runtime;
  private final NodeRegistry registry;
  private final NodeCallRouter router;

  public MemberConfirmation(LeaderRuntime runtime, NodeRegistry registry) {
    this.runtime = runtime;
    this.registry = registry;
    router =
        new NodeCallRouter(
            runtime.getContext().getRpcClient(), runtime.getContext()::getMemberAddresses);
  }

  /** Only the answer to a new query confirms. */
  public CompletableFuture<Boolean> confirmLength(
      BlockRecord block, ReplicaRecord member, long length) {
    return queryLength(block, member, length, /* syncJournal= */ false);
  }

  private CompletableFuture<Boolean> queryLength(
      BlockRecord block, ReplicaRecord member, long length, boolean syncJournal) {
    Node node = registry.getNode(member);
    if (!node.isReachable() && !node.isRunningButUnreachable()) {
      return CompletableFuture.completedFuture(false);
    }
    GetReplicaLengthRequest query =
        GetReplicaLengthRequest.newBuilder()
            .setBlockId(block.getBlockId())
            .setReplicaId(member.getReplicaId())
            .setStamp(block.getStamp())
            .setSyncJournal(syncJournal)
            .build();
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    runtime.handleResult(
        router.callNode(node, StorageMethods.GET_REPLICA_LENGTH, query, QUERY_TIMEOUT),
        answer -> confirmed.complete(answer.getLength() >= length),
        error -> confirmed.complete(false));
    return confirmed;
  }

  /**
   * Like {@link #confirmLength}, but the node must show that its journal works. Gives false for a
   * node with a hung disk, and for an unreachable node that another can replace.
   */
  public CompletableFuture<Boolean> confirmDurableLength(
      BlockRecord block, ReplicaRecord member, long length) {
    Node node = registry.getNode(member);
    return node.hasHungDisk() || (!node.isReachable() && !registry.needsRelay(node))
        ? CompletableFuture.completedFuture(false)
        : queryLength(block, member, length, /* syncJournal= */ true);
  }
}
