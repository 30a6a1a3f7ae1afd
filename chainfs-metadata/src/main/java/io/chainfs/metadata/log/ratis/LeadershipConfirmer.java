package io.chainfs.metadata.log.ratis;

import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.RaftTerm;
import io.chainfs.metadata.message.TermQuery;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * Confirms leadership by asking the voters for their terms. If a majority reports no higher term,
 * no later leader had been elected when the round started. A voter whose state digest differs does
 * not count, so a diverged leader serves no reads. Confined to the service's event loop.
 */
final class LeadershipConfirmer {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(20);

  private record Round(
      List<GroupPeer> voters,
      List<GroupPeer> previousVoters,
      Set<String> queriedIds,
      Set<String> confirmedIds,
      Set<String> failedIds,
      List<CompletableFuture<Void>> waiters) {
    boolean hasMajority(Predicate<String> counted) {
      return isMajority(voters, counted)
          && (previousVoters.isEmpty() || isMajority(previousVoters, counted));
    }

    private static boolean isMajority(List<GroupPeer> peers, Predicate<String> counted) {
      return peers.stream().map(GroupPeer::getMemberId).filter(counted).count() > peers.size() / 2;
    }
  }

  private final EventLoop loop;
  private final RpcClient rpcClient;
  private final RaftNode node;
  private final RocksDbStore store;
  private final long term;
  private final Supplier<ChainFsException> errorFactory;

  /** A peer has one call at a time, so a slow or dead peer accumulates nothing. */
  private final Set<String> busyIds = new HashSet<>();

  private List<CompletableFuture<Void>> nextWaiters = new ArrayList<>();
  private @Nullable Round round;

  LeadershipConfirmer(
      EventLoop loop,
      RpcClient rpcClient,
      RaftNode node,
      RocksDbStore store,
      long term,
      Supplier<ChainFsException> errorFactory) {
    this.loop = loop;
    this.rpcClient = rpcClient;
    this.node = node;
    this.store = store;
    this.term = term;
    this.errorFactory = errorFactory;
  }

  long getTerm() {
    return term;
  }

  CompletableFuture<Void> confirm() {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    nextWaiters.add(waiter);
    if (round == null && nextWaiters.size() == 1) {
      loop.executeAfterBatch(this::startRound);
    }
    return waiter;
  }

  /** Fails all waiters, because the leadership has ended. */
  void close() {
    List<CompletableFuture<Void>> waiters = nextWaiters;
    nextWaiters = new ArrayList<>();
    if (round != null) {
      waiters.addAll(round.waiters());
      round = null;
    }
    failWaiters(waiters);
  }

  private void startRound() {
    if (round != null || nextWaiters.isEmpty()) {
      return;
    }
    RaftConfiguration configuration = node.getConfiguration();
    Set<String> ownId = Set.of(node.getIdentity().memberId());
    round =
        new Round(
            RaftPeers.fromRaftPeers(configuration.getCurrentPeers()),
            RaftPeers.fromRaftPeers(configuration.getPreviousPeers()),
            new HashSet<>(ownId),
            new HashSet<>(ownId),
            new HashSet<>(),
            nextWaiters);
    nextWaiters = new ArrayList<>();
    advanceRound();
  }

  private void advanceRound() {
    Round current = round;
    if (current == null) {
      return;
    }
    boolean failed =
        !node.isLeaderOfTerm(term) || !current.hasMajority(id -> !current.failedIds().contains(id));
    if (!failed && !current.hasMajority(current.confirmedIds()::contains)) {
      current.voters().forEach(peer -> queryPeer(current, peer));
      current.previousVoters().forEach(peer -> queryPeer(current, peer));
      return;
    }
    round = null;
    loop.executeAfterBatch(this::startRound);
    if (failed) {
      failWaiters(current.waiters());
    } else {
      current.waiters().forEach(waiter -> waiter.complete(null));
    }
  }

  private void queryPeer(Round queryRound, GroupPeer peer) {
    String memberId = peer.getMemberId();
    if (queryRound.queriedIds().contains(memberId) || !busyIds.add(memberId)) {
      return;
    }
    queryRound.queriedIds().add(memberId);
    queryTerm(peer)
        .whenComplete(
            (answer, error) -> {
              if (error == null
                  && answer.getTerm() <= term
                  && !store.getDigests().conflictsWith(answer.getDigest())) {
                queryRound.confirmedIds().add(memberId);
                releasePeer(memberId);
              } else {
                queryRound.failedIds().add(memberId);
                loop.schedule(FAILURE_BACKOFF, () -> releasePeer(memberId));
                advanceRound();
              }
            });
  }

  private void releasePeer(String memberId) {
    busyIds.remove(memberId);
    advanceRound();
  }

  private CompletableFuture<RaftTerm> queryTerm(GroupPeer peer) {
    TermQuery query =
        TermQuery.newBuilder()
            .setRecipientId(peer.getMemberId())
            .setDigestIndex(store.getAppliedIndex())
            .build();
    try {
      return rpcClient.call(
          GroupPeers.toRaftAddress(peer.getAddress()), RaftMethods.GET_TERM, query, CALL_TIMEOUT);
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void failWaiters(List<CompletableFuture<Void>> waiters) {
    ChainFsException error = errorFactory.get();
    waiters.forEach(waiter -> waiter.completeExceptionally(error));
  }
}
