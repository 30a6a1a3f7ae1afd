package io.chainfs.metadata.log.member;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.RaftTerm;
import io.chainfs.metadata.message.StateDigest;
import io.chainfs.metadata.message.TermQuery;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the member's state digest with those of the other voters. If a majority of the group
 * agrees on another value, it fails the store, which makes the member rejoin.
 */
final class DivergenceMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DivergenceMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final PeerClient peerClient;
  private final RocksDbStore store;
  private final RaftNode node;
  private final Set<String> reportedIds = new HashSet<>();
  private final Map<GroupPeer, CompletableFuture<RaftTerm>> calls = new HashMap<>();
  private int voterCount;
  private long roundStartNanos = System.nanoTime();

  /** The applied index of the previous round, which the peers have probably reached too. */
  private long comparedIndex;

  DivergenceMonitor(PeerClient peerClient, RocksDbStore store, RaftNode node) {
    this.peerClient = peerClient;
    this.store = store;
    this.node = node;
    comparedIndex = store.getAppliedIndex();
  }

  /** Evaluates a finished round and starts the next one. Does not block. */
  void advanceRound() {
    if (System.nanoTime() - roundStartNanos < INTERVAL.toNanos()
        || !calls.values().stream().allMatch(CompletableFuture::isDone)) {
      return;
    }
    evaluateAnswers();
    calls.clear();
    roundStartNanos = System.nanoTime();
    List<GroupPeer> voters = node.getVoters();
    voterCount = voters.size();
    for (GroupPeer voter : voters) {
      if (!voter.getMemberId().equals(node.getIdentity().memberId())) {
        TermQuery query =
            TermQuery.newBuilder()
                .setRecipientId(voter.getMemberId())
                .setDigestIndex(comparedIndex)
                .build();
        calls.put(
            voter,
            peerClient
                .callMember(voter.getAddress(), RaftMethods.GET_TERM, query, CALL_TIMEOUT)
                .exceptionally(error -> RaftTerm.getDefaultInstance()));
      }
    }
    comparedIndex = store.getAppliedIndex();
  }

  private void evaluateAnswers() {
    Map<StateDigest, Integer> peerCounts = new HashMap<>();
    calls.forEach(
        (peer, call) -> {
          StateDigest digest = call.join().getDigest();
          if (!store.getDigests().conflictsWith(digest)) {
            return;
          }
          if (reportedIds.add(peer.getMemberId())) {
            LOG.error(
                "The state digest at index {} differs from that of {}",
                digest.getIndex(),
                peer.getAddress());
          }
          if (peerCounts.merge(digest, 1, Integer::sum) > voterCount / 2) {
            store.reportFailure(
                new CorruptStateException(
                    "its state digest at index "
                        + digest.getIndex()
                        + " differs from the majority's"));
          }
        });
  }
}
