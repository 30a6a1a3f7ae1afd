package io.chainfs.metadata.leader.lease;

import io.chainfs.metadata.leader.health.Node;
import io.chainfs.metadata.leader.lease.LengthRule.Waiting;
import io.chainfs.metadata.message.BlockRecord;
import io.chainfs.metadata.message.ReplicaRecord;
import io.chainfs.metadata.message.ReplicaState;
import io.chainfs.metadata.state.block.Blocks;
import io.chainfs.protocol.message.GetReplicaLengthRequest;
import io.chainfs.protocol.message.ReplicaLength;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks the members of an open block for their lengths without fencing them. */
record MemberQueries(RecoveryContext context) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Excludes a member that registered with an old disk, and one that was declared lost. */
  boolean mayHoldFlushedBytes(ReplicaRecord replica) {
    return Blocks.mayHoldFlushedBytes(replica)
        && (!Blocks.isDeclaredLost(replica) || isServed(replica));
  }

  /** Followers relay the query to a running node that the leader cannot call. */
  boolean canQuery(ReplicaRecord replica) {
    Node node = context.registry().getNode(replica);
    return node.isReachable() || node.isRunningButUnreachable();
  }

  /** Completes with the member's visible length or its proof of a loss, or else with nothing. */
  CompletableFuture<Optional<ReplicaLength>> queryMember(BlockRecord block, ReplicaRecord replica) {
    // block may predate an earlier query, and the removal of this node.
    Node node = context.registry().findNode(replica.getStorageId());
    if (node == null || !canQuery(replica)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    GetReplicaLengthRequest request = Blocks.createLossCheck(block, replica);
    CompletableFuture<Optional<ReplicaLength>> result = new CompletableFuture<>();
    context
        .runtime()
        .handleResult(
            context.nodeClient().queryLength(node, request, CALL_TIMEOUT),
            answer -> result.complete(Optional.of(answer)),
            error -> result.complete(Optional.empty()));
    return result;
  }

  /** Tells an operator what {@code waiting} needs. */
  static String describeWait(
      BlockRecord block, Waiting waiting, Function<FenceEvidence.Member, String> describer) {
    List<String> members = waiting.awaitedMembers().stream().map(describer).toList();
    return "blockId="
        + block.getBlockId()
        + switch (waiting.reason()) {
          case GRACE -> " is fenced";
          case NO_ANSWER ->
              members.isEmpty()
                  ? " has no valid replica: all members lost or damaged it"
                  : " needs an answer from " + String.join(" or ", members);
          case UNCERTAIN ->
              " needs an answer from %s, because the members that answered cannot prove that they kept every flushed byte; start those nodes, or run 'chainfs admin declare-lost NODE' for each one whose replica is gone for good"
                  .formatted(String.join(" and ", members));
        };
  }

  String describeMember(ReplicaRecord replica) {
    Node node = context.registry().getNode(replica);
    if (node.getRecord().getReplaced()) {
      return node.getName();
    }
    String status =
        replica.getState() == ReplicaState.REPLICA_VALID ? "no response" : "replica unavailable";
    return "%s (%s)".formatted(node.getAddress(), node.isReachable() ? status : "unreachable");
  }

  private boolean isServed(ReplicaRecord replica) {
    return replica.getState() == ReplicaState.REPLICA_VALID
        && context.registry().getNode(replica).isServing();
  }
}
