package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.MemberDirectory;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the set of voters on the leader. Thread-safe; the futures complete on any thread. */
final class MembershipChanges {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipChanges.class);
  private static final int MAX_VOTER_COUNT = 9;

  private final MemberContext context;
  private final RatisLog log;
  private final PeerClient peerClient;
  private final MemberDirectory directory;

  MembershipChanges(MemberContext context) {
    this.context = context;
    log = context.log();
    peerClient = context.peerClient();
    directory = context.directory();
  }

  /** Substitutes a new member ID for the voter at the same address. */
  CompletableFuture<Empty> readmitMember(GroupPeer joiner) throws ChainFsException {
    return replaceMember(joiner.getAddress(), joiner.getAddress());
  }

  /** An empty {@code oldAddress} adds a voter, and an empty {@code newAddress} removes one. */
  CompletableFuture<Empty> replaceMember(String oldAddress, String newAddress)
      throws ChainFsException {
    RaftNode node = log.getNode();
    if (node == null || !log.isLeader()) {
      throw log.createNotLeaderError();
    }
    List<GroupPeer> voters = node.findStableVoters();
    if (voters == null) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "a membership change is in progress");
    }
    List<String> addresses = GroupPeers.getAddresses(voters);
    if (!addresses.contains(oldAddress)
        && (newAddress.isEmpty() || addresses.contains(newAddress))) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    checkArgument(
        oldAddress.isEmpty() || addresses.contains(oldAddress),
        oldAddress + " is not one of the members " + addresses);
    checkArgument(
        newAddress.equals(oldAddress) || !addresses.contains(newAddress),
        newAddress + " is already a member");
    List<GroupPeer> remaining =
        voters.stream().filter(voter -> !voter.getAddress().equals(oldAddress)).toList();
    checkArgument(
        oldAddress.isEmpty() || remaining.size() > (newAddress.isEmpty() ? 0 : 1),
        "too few of the members " + addresses + " would remain; add a member first");
    checkArgument(
        remaining.size() < MAX_VOTER_COUNT, "a group has at most " + MAX_VOTER_COUNT + " members");
    if (newAddress.isEmpty()) {
      return changeVoters(node, voters, remaining);
    }
    return peerClient
        .queryPeer(newAddress)
        .handle(
            (state, error) -> {
              try {
                checkArgument(
                    error == null,
                    "no metadata server answers at "
                        + newAddress
                        + "; start it with an empty directory first");
                return addVoter(node, voters, remaining, newAddress, state);
              } catch (ChainFsException e) {
                return CompletableFuture.<Empty>failedFuture(e);
              }
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Empty> addVoter(
      RaftNode node,
      List<GroupPeer> voters,
      List<GroupPeer> remaining,
      String address,
      PeerState state)
      throws ChainFsException {
    checkArgument(
        state.getAddress().equals(address),
        address + " advertises the address " + state.getAddress());
    if (state.getMemberId().isEmpty() || state.getFounding()) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE,
          address + " has not reached the group through its metadata.addresses");
    }
    checkArgument(
        !GroupPeers.isForeign(state, node.getIdentity().clusterId(), directory.getClusterUuid()),
        address
            + " belongs to cluster "
            + state.getClusterId()
            + " with clusterUuid="
            + state.getClusterUuid());
    if (GroupPeers.containsId(voters, state.getMemberId())) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    List<GroupPeer> newVoters = new ArrayList<>(remaining);
    newVoters.add(GroupPeers.create(state.getMemberId(), address));
    // A finalization either precedes the check of the level, or finds the joiner.
    return log.trackJoiner(
        address,
        () ->
            checkFeatureLevel(state).thenCompose(unused -> changeVoters(node, voters, newVoters)));
  }

  /** A server exits when it applies an entry of a level that it does not support. */
  private CompletableFuture<Void> checkFeatureLevel(PeerState joiner) {
    return Tasks.submit(context.serviceLoop(), context.clusterView()::getFeatureLevel)
        .thenAccept(
            committedLevel -> {
              if (joiner.getMaxFeatureLevel() < committedLevel) {
                throw new CompletionException(
                    new ChainFsException(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s does not support the cluster's featureLevel=%d; upgrade it first"
                            .formatted(joiner.getAddress(), committedLevel)));
              }
            });
  }

  private CompletableFuture<Empty> changeVoters(
      RaftNode node, List<GroupPeer> voters, List<GroupPeer> newVoters) {
    // The leader could commit nothing in a configuration whose majority is down.
    List<CompletableFuture<Boolean>> answers =
        newVoters.stream()
            .map(
                voter ->
                    voter.getMemberId().equals(node.getIdentity().memberId())
                        ? CompletableFuture.completedFuture(true)
                        : isRunning(voter))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused -> {
              List<String> silentAddresses =
                  IntStream.range(0, answers.size())
                      .filter(index -> !answers.get(index).join())
                      .mapToObj(index -> newVoters.get(index).getAddress())
                      .toList();
              return 2 * silentAddresses.size() < newVoters.size()
                  ? commitVoters(node, voters, newVoters)
                  : CompletableFuture.failedFuture(
                      new ChainFsException(
                          ErrorCode.INVALID_ARGUMENT,
                          "the members %s would have no majority, because %s did not answer; start or remove those first"
                              .formatted(GroupPeers.getAddresses(newVoters), silentAddresses)));
            });
  }

  private CompletableFuture<Boolean> isRunning(GroupPeer voter) {
    return peerClient
        .queryPeer(voter.getAddress())
        .handle((state, error) -> error == null && state.getMemberId().equals(voter.getMemberId()));
  }

  private CompletableFuture<Empty> commitVoters(
      RaftNode node, List<GroupPeer> voters, List<GroupPeer> newVoters) {
    if (!GroupPeers.containsId(newVoters, node.getIdentity().memberId())) {
      // The caller retries on the successor, which removes this member without an election timeout.
      log.resign(node.getTerm());
      return CompletableFuture.failedFuture(log.createNotLeaderError());
    }
    return node.changeVoters(voters, newVoters)
        .handle(
            (changed, failure) -> {
              if (failure != null) {
                throw new CompletionException(
                    new ChainFsException(
                        ErrorCode.UNAVAILABLE,
                        "the membership change did not complete: "
                            + ChainFsException.from(failure).getMessage(),
                        failure));
              }
              LOG.info("The voters are now {}", GroupPeers.getAddresses(newVoters));
              return Empty.getDefaultInstance();
            });
  }

  private static void checkArgument(boolean condition, String message) throws ChainFsException {
    if (!condition) {
      throw new ChainFsException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
