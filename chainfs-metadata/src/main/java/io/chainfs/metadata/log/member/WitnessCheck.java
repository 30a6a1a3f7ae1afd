package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.log.ratis.VoteFloor;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Authority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.apache.ratis.server.protocol.TermIndex;

/** Decides from peers and storage nodes whether a restarted voter may rely on its disk. */
final class WitnessCheck {
  /** Every heartbeat updates a storage node's witnessed index, so a sample suffices. */
  static final int MAX_WITNESS_COUNT = 64;

  sealed interface Result {}

  /** The member is current or merely lags. */
  record Admitted(VoteFloor floor, TermIndex latestLogEnd) implements Result {}

  /** The member ID must never vote again. */
  record Rejected(String reason) implements Result {}

  record Undecided(String reason) implements Result {}

  private WitnessCheck() {}

  /**
   * Queries the witnesses once.
   *
   * @throws ChainFsException if every voter has answered and none holds a witnessed entry
   */
  static Result run(MemberContext context, PeerState own, Set<String> peerAddresses)
      throws IOException {
    PeerClient client = context.peerClient();
    List<PeerState> peers = queryCluster(client, own, peerAddresses);
    for (PeerState peer : peers) {
      long acknowledgedIndex = peer.getAcknowledgedIndexesOrDefault(own.getMemberId(), 0);
      if (acknowledgedIndex > own.getLastIndex()) {
        return new Rejected(
            peer.getAddress()
                + " recorded acknowledgedIndex="
                + acknowledgedIndex
                + ", but the log ends at index "
                + own.getLastIndex());
      }
      if (hasRemoved(peer, own)) {
        return new Rejected(
            "the configuration at index " + peer.getConfigurationIndex() + " omits this member");
      }
    }
    List<PeerState> voters = selectVoters(own, peers);
    if (voters.size() <= GroupPeers.getAddresses(own.getVotersList()).size() / 2) {
      return new Undecided(
          "a majority of the members " + GroupPeers.getAddresses(own.getVotersList()));
    }

    Set<String> storageAddresses = new TreeSet<>();
    voters.forEach(voter -> storageAddresses.addAll(voter.getWitnessAddressesList()));
    long committedIndex =
        Math.max(own.getFoundingIndex(), getMaximum(voters, PeerState::getCommittedIndex));
    long committedTerm = getMaximum(voters, PeerState::getCommittedTerm);
    long witnessedTerm = 0;
    for (Authority history : client.queryStorageNodes(storageAddresses)) {
      // Terms start again after a restore, so only that of the highest index counts.
      if (history.getLogIndex() > committedIndex
          && context.queryState(view -> view.isOwnNode(history))) {
        committedIndex = history.getLogIndex();
        witnessedTerm = history.getLogTerm();
      }
    }
    long peerTerm = getMaximum(voters, PeerState::getTerm);
    VoteFloor floor =
        new VoteFloor(
            committedIndex,
            Math.max(committedTerm, witnessedTerm),
            Math.max(peerTerm, witnessedTerm));

    if (committedIndex > getMaximum(voters, PeerState::getLastIndex)) {
      // A running leader may have committed the entry after it answered.
      voters = selectVoters(own, queryCluster(client, own, peerAddresses));
    }
    long lastIndex = getMaximum(voters, PeerState::getLastIndex);
    if (committedIndex <= lastIndex) {
      return new Admitted(
          floor,
          Collections.max(
              voters.stream()
                  .map(voter -> TermIndex.valueOf(voter.getLastTerm(), voter.getLastIndex()))
                  .toList()));
    }
    if (voters.size() >= own.getVotersCount()) {
      throw RatisLog.createLostHistoryError("a storage node", committedIndex, lastIndex);
    }
    return new Undecided("a member that holds the witnessed log index " + committedIndex);
  }

  static boolean isRemoved(PeerClient client, PeerState own, Set<String> peerAddresses)
      throws IOException {
    return queryCluster(client, own, peerAddresses).stream()
        .anyMatch(peer -> hasRemoved(peer, own));
  }

  /** Returns whether {@code peer} has committed a later configuration without this member. */
  private static boolean hasRemoved(PeerState peer, PeerState own) {
    return peer.getVotersCount() > 0
        && (own.getClusterUuid().isEmpty() || !peer.getClusterUuid().isEmpty())
        && (peer.getConfigurationIndex() > own.getConfigurationIndex()
            || !GroupPeers.containsId(own.getVotersList(), own.getMemberId()))
        && peer.getConfigurationIndex() <= peer.getCommittedIndex()
        && !GroupPeers.containsId(peer.getVotersList(), own.getMemberId());
  }

  private static List<PeerState> queryCluster(
      PeerClient client, PeerState own, Set<String> addresses) throws IOException {
    List<PeerState> peers = new ArrayList<>(client.queryPeers(addresses));
    List<PeerState> foreignPeers =
        peers.stream()
            .filter(peer -> GroupPeers.isForeign(peer, own.getClusterId(), own.getClusterUuid()))
            .toList();
    // A single member on a wrong directory must not stop the others.
    if (foreignPeers.size() > (addresses.size() + 1) / 2) {
      throw GroupPeers.createWrongClusterError(
          foreignPeers.get(0), own.getClusterId(), own.getClusterUuid());
    }
    peers.removeAll(foreignPeers);
    return peers;
  }

  /** Returns this member and the peers that vote in a configuration with it. */
  private static List<PeerState> selectVoters(PeerState own, List<PeerState> peers) {
    Map<String, PeerState> voters = new TreeMap<>();
    for (PeerState peer : peers) {
      if (GroupPeers.containsId(peer.getVotersList(), peer.getMemberId())
          && GroupPeers.containsId(peer.getVotersList(), own.getMemberId())) {
        voters.put(peer.getMemberId(), peer);
      }
    }
    voters.put(own.getMemberId(), own);
    return List.copyOf(voters.values());
  }

  private static long getMaximum(List<PeerState> states, ToLongFunction<PeerState> field) {
    return states.stream().mapToLong(field).max().orElseThrow();
  }
}
