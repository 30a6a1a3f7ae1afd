package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.log.ratis.VoteFloor;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.HistoryTerms;
import io.chainfs.protocol.message.Authority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides from peers and storage nodes whether a restarted member may rely on its disk. */
final class RestartVerifier {
  static final String REMOVAL_REASON = "it was removed from the group";

  /** Every heartbeat updates a storage node's witnessed index, so a sample suffices. */
  static final int MAX_WITNESS_COUNT = 64;

  sealed interface Result {}

  /** The member is current or merely lags. A later leader must have applied {@code histories}. */
  record Admitted(VoteFloor floor, LogPosition latestLogEnd, List<Authority> histories)
      implements Result {}

  /** The member ID must never vote again. */
  record Rejected(String reason) implements Result {}

  record Undecided(String reason) implements Result {}

  private RestartVerifier() {}

  /**
   * Queries the witnesses once.
   *
   * @throws ChainFsException if every voter has answered and none holds a witnessed entry
   */
  static Result run(
      MemberContext context, PeerState own, Set<String> peerAddresses, Set<String> callerAddresses)
      throws IOException {
    PeerClient client = context.peerClient();
    List<PeerState> peers = discoverPeers(client, own, peerAddresses, callerAddresses);
    for (PeerState peer : peers) {
      long acknowledgedIndex = peer.getAcknowledgedIndexesOrDefault(own.getMemberId(), 0);
      if (acknowledgedIndex > own.getLastIndex()) {
        if (!client.confirmHistories(
            peer, client.queryStorageNodes(own.getWitnessAddressesList()))) {
          return new Undecided(peer.getAddress() + " to confirm the storage nodes' history");
        }
        return new Rejected(
            peer.getAddress()
                + " recorded acknowledgedIndex="
                + acknowledgedIndex
                + ", but the log ends at index "
                + own.getLastIndex());
      }
      // With an equal index, a later configuration of another peer may add this member.
      if (peer.getConfigurationIndex() > own.getConfigurationIndex() && hasRemoved(peer, own)) {
        checkNotSuperseded(peer, own);
        return new Rejected(REMOVAL_REASON);
      }
    }
    List<PeerState> candidates = selectCandidates(own, peers);
    List<PeerState> voters = selectVoters(own, peers);
    Set<String> voterIds = getMemberIds(voters);
    if (candidates.stream()
        .noneMatch(candidate -> GroupPeers.hasMajority(candidate, voterIds::contains))) {
      PeerState newest =
          Collections.max(candidates, Comparator.comparingLong(PeerState::getConfigurationIndex));
      return new Undecided(
          "a majority of the members "
              + (newest.getVotersCount() == 0
                  ? peerAddresses
                  : GroupPeers.getAddresses(newest.getVotersList())));
    }

    Set<String> storageAddresses = new TreeSet<>();
    voters.forEach(voter -> storageAddresses.addAll(voter.getWitnessAddressesList()));
    long committedIndex =
        Math.max(own.getFoundingIndex(), getMaximum(voters, PeerState::getCommittedIndex));
    long committedTerm = getMaximum(voters, PeerState::getCommittedTerm);
    long witnessedTerm = 0;
    List<Authority> histories = client.queryStorageNodes(storageAddresses);
    for (Authority history : histories) {
      // Terms start again after a restore, so only that of the highest index counts.
      if (history.getLogIndex() > committedIndex
          && context.queryState(view -> view.isOwnNode(history))) {
        committedIndex = history.getLogIndex();
        witnessedTerm = HistoryTerms.getTerm(history.getLogTerm());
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
      voters = selectVoters(own, discoverPeers(client, own, peerAddresses, callerAddresses));
    }
    long lastIndex = getMaximum(voters, PeerState::getLastIndex);
    if (committedIndex <= lastIndex) {
      return new Admitted(
          floor,
          Collections.max(
              voters.stream()
                  .map(voter -> new LogPosition(voter.getLastTerm(), voter.getLastIndex()))
                  .toList()),
          histories);
    }
    if (getMemberIds(voters).containsAll(getVoterIds(candidates))) {
      throw RatisLog.createLostHistoryError("a storage node", committedIndex, lastIndex);
    }
    return new Undecided("a member that holds the witnessed log index " + committedIndex);
  }

  /** A directory from before a restore may have the only copy of what the restore discarded. */
  private static void checkNotSuperseded(PeerState peer, PeerState own) throws IOException {
    if (own.getVotersCount() > 0) {
      checkFoundingIndex(peer, own, own.getLastIndex());
    }
  }

  /**
   * Throws if a joiner's promotion would delete the files of another cluster, or files from before
   * a restore, which reach {@code predecessorIndex}.
   */
  static void checkPredecessor(
      PeerClient client, PeerState own, Set<String> peerAddresses, long predecessorIndex)
      throws IOException {
    for (PeerState peer : queryCluster(client, own, peerAddresses)) {
      if (peer.getVotersCount() > 0) {
        checkFoundingIndex(peer, own, predecessorIndex);
      }
    }
  }

  private static void checkFoundingIndex(PeerState peer, PeerState own, long storedIndex)
      throws IOException {
    if (isRestoredAfter(peer, own, storedIndex)) {
      throw new IOException(
          "metadata.directory predates the restore of the group at %s (foundingIndex=%d); move it aside, keep it as a source for --restore, and start the member on an empty one"
              .formatted(peer.getAddress(), peer.getFoundingIndex()));
    }
  }

  private static boolean isRestoredAfter(PeerState peer, PeerState own, long storedIndex) {
    return peer.getFoundingIndex() > Math.max(own.getFoundingIndex(), storedIndex);
  }

  /**
   * Returns whether {@code peer} has committed a later configuration without this member. Ignores
   * another cluster or a trial restore at a member's address, which must not disturb a failover.
   */
  static boolean provesMissedRemoval(PeerState peer, PeerState own) {
    return peer.getConfigurationIndex() > own.getConfigurationIndex()
        && hasRemoved(peer, own)
        && !GroupPeers.isForeign(peer, own.getClusterId(), own.getClusterUuid())
        && !isRestoredAfter(peer, own, own.getLastIndex());
  }

  static boolean isRemoved(PeerClient client, PeerState own, Set<String> peerAddresses)
      throws IOException {
    for (PeerState peer : queryCluster(client, own, peerAddresses)) {
      if (hasRemoved(peer, own)) {
        checkNotSuperseded(peer, own);
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code peer} has committed the same or a later configuration without this
   * member.
   */
  private static boolean hasRemoved(PeerState peer, PeerState own) {
    return peer.getVotersCount() > 0
        && (own.getClusterUuid().isEmpty() || !peer.getClusterUuid().isEmpty())
        && peer.getConfigurationIndex() >= own.getConfigurationIndex()
        && peer.getConfigurationIndex() <= peer.getCommittedIndex()
        && !GroupPeers.containsId(peer.getVotersList(), own.getMemberId());
  }

  /** Also queries the members that have announced themselves, or that only a peer names. */
  private static List<PeerState> discoverPeers(
      PeerClient client, PeerState own, Set<String> addresses, Set<String> callerAddresses)
      throws IOException {
    List<PeerState> peers = queryCluster(client, own, addresses);
    Set<String> queriedAddresses = new TreeSet<>(addresses);
    queriedAddresses.add(own.getAddress());
    while (true) {
      Set<String> newAddresses = new TreeSet<>(callerAddresses);
      selectCandidates(own, peers)
          .forEach(peer -> newAddresses.addAll(GroupPeers.getAddresses(peer.getVotersList())));
      newAddresses.removeAll(queriedAddresses);
      if (!queriedAddresses.addAll(newAddresses)) {
        return peers;
      }
      client.queryPeers(newAddresses).stream()
          .filter(peer -> !GroupPeers.isForeign(peer, own.getClusterId(), own.getClusterUuid()))
          .forEach(peers::add);
    }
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

  /**
   * Returns the members whose configurations may decide the next election: those that hold every
   * committed entry. A voter ignores configurations that omit it, such as those from before a
   * restore.
   */
  private static List<PeerState> selectCandidates(PeerState own, List<PeerState> peers) {
    List<PeerState> members =
        Stream.concat(
                Stream.of(own),
                peers.stream().filter(peer -> hasVoter(peer, own) || !hasVoter(own, own)))
            .toList();
    long committedIndex =
        getMaximum(members, member -> Math.min(member.getCommittedIndex(), member.getLastIndex()));
    return members.stream().filter(member -> member.getLastIndex() >= committedIndex).toList();
  }

  /** Returns this member, the candidates, and the peers whose votes they can get. */
  private static List<PeerState> selectVoters(PeerState own, List<PeerState> peers) {
    List<PeerState> candidates = selectCandidates(own, peers);
    Set<String> voterIds = getVoterIds(candidates);
    List<PeerState> voters = new ArrayList<>(List.of(own));
    for (PeerState peer : peers) {
      boolean removing =
          hasVoter(own, own)
              && !hasVoter(peer, own)
              && peer.getConfigurationIndex() > own.getConfigurationIndex();
      if (!peer.getFounding()
          && !removing
          && (voterIds.contains(peer.getMemberId()) || candidates.contains(peer))) {
        voters.add(peer);
      }
    }
    return voters;
  }

  private static boolean hasVoter(PeerState state, PeerState member) {
    return GroupPeers.containsId(state.getVotersList(), member.getMemberId());
  }

  private static Set<String> getMemberIds(List<PeerState> states) {
    return states.stream().map(PeerState::getMemberId).collect(Collectors.toSet());
  }

  private static Set<String> getVoterIds(List<PeerState> states) {
    return states.stream()
        .flatMap(state -> state.getVotersList().stream())
        .map(GroupPeer::getMemberId)
        .collect(Collectors.toSet());
  }

  private static long getMaximum(List<PeerState> states, ToLongFunction<PeerState> field) {
    return states.stream().mapToLong(field).max().orElseThrow();
  }
}
