package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.message.PeerState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Detects a removal that is not in the member's own log. Ratis stops replicating to a leaving
 * member once the joint configuration is committed, even if that member has not received it. The
 * member then sees only a silent leader, as in a failover, so the queries must not block.
 */
final class RemovalMonitor {
  private final MemberContext context;
  private final RaftNode node;
  private final Supplier<PeerState> ownState;
  private final Map<String, CompletableFuture<PeerState>> queriesByAddress = new HashMap<>();

  RemovalMonitor(MemberContext context, RaftNode node, Supplier<PeerState> ownState) {
    this.context = context;
    this.node = node;
    this.ownState = ownState;
  }

  /** Evaluates and repeats the finished queries, and returns whether one proves the removal. */
  boolean pollRemoval() {
    if (node.hasKnownLeader() && !node.isLeaderSilent()) {
      queriesByAddress.clear();
      return false;
    }
    for (String address : context.getPeerAddresses(node.getVoters())) {
      CompletableFuture<PeerState> query = queriesByAddress.get(address);
      if (query != null && !query.isDone()) {
        continue;
      }
      // The own state is read after the answer, because another change may add this member again.
      if (query != null && RestartVerifier.provesMissedRemoval(query.join(), ownState.get())) {
        return true;
      }
      queriesByAddress.put(
          address,
          context
              .peerClient()
              .queryPeer(address)
              .exceptionally(error -> PeerState.getDefaultInstance()));
    }
    return false;
  }
}
