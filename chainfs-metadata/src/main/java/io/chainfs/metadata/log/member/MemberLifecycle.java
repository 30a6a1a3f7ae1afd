package io.chainfs.metadata.log.member;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.directory.MemberDirectory;
import io.chainfs.metadata.log.directory.MemberIdentity;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.MemberContext;
import io.chainfs.metadata.log.ratis.ProgressMonitor;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.log.ratis.SlowLeaderMonitor;
import io.chainfs.metadata.log.ratis.VoteFloor;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.VersionRange;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a member from the state of its directory to voting, and to a new member ID whenever the
 * current one cannot be trusted. Runs on its own thread and may block.
 */
final class MemberLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(MemberLifecycle.class);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(2);

  private final MemberContext context;
  private final MemberDirectory directory;
  private final RatisLog log;

  private final CountDownLatch stopRequested = new CountDownLatch(1);
  private volatile @Nullable Supplier<PeerState> peerStateSource;
  private final BlockingQueue<String> announcedAddresses = new ArrayBlockingQueue<>(256);
  private CompletableFuture<?> announcement = CompletableFuture.completedFuture(true);
  private String waitReason = "";
  private final AtomicLong waitCount = new AtomicLong();

  /** Whether the current incarnation has become a voter. */
  private boolean promoted;

  private volatile boolean removed;
  private volatile List<String> contactAddresses = List.of();

  private List<GroupPeer> knownVoters = List.of();
  private CompletableFuture<?> rejoinCall = CompletableFuture.completedFuture(true);

  MemberLifecycle(MemberContext context) {
    this.context = context;

    directory = context.directory();
    log = context.log();
  }

  /** Thread-safe. */
  void requestStop() {
    stopRequested.countDown();
  }

  /** {@code callerAddress} is empty unless the caller announces itself. Thread-safe. */
  PeerState getPeerState(String callerAddress) throws ChainFsException {
    if (!callerAddress.isEmpty()) {
      announcedAddresses.offer(callerAddress);
    }
    Supplier<PeerState> source = peerStateSource;
    if (source == null || isStopping()) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "the member's log is not open");
    }
    try {
      return source.get();
    } catch (IllegalStateException e) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "the member's log was just closed", e);
    }
  }

  /** Returns whether the start has waited for other members for about a second. Thread-safe. */
  boolean hasWaitedForPeers() {
    return waitCount.get() * POLL_INTERVAL_MILLIS >= 1000;
  }

  /** Returns whether this process was removed from the group and not added again. Thread-safe. */
  boolean isRemoved() {
    return removed;
  }

  /** Returns the servers that this member asks for its promotion, if it needs one. Thread-safe. */
  List<String> getContactAddresses() {
    return contactAddresses;
  }

  /** Returns the identity of an unformatted directory, or null if the member is stopped first. */
  @Nullable MemberIdentity awaitCluster() throws IOException, InterruptedException {
    peerStateSource = () -> PeerState.newBuilder().setAddress(context.getOwnAddress()).build();
    MemberIdentity identity;
    do {
      identity = new GroupDiscovery(context).discoverCluster();
    } while (identity == null
        && waitFor("a member of an existing group, because metadata.directory is not formatted"));
    return identity;
  }

  /**
   * Runs until {@link #requestStop}.
   *
   * @param newIdentity whether this process created {@code initialIdentity}
   */
  void run(MemberIdentity initialIdentity, boolean newIdentity)
      throws IOException, InterruptedException {
    MemberIdentity identity = directory.resumePredecessor(initialIdentity);
    boolean joining = newIdentity && identity.equals(initialIdentity);
    if (identity.origin() == MemberIdentity.Origin.FORMATTED) {
      identity = awaitFounders(identity);
      joining = identity != null && identity.origin() == MemberIdentity.Origin.JOINER;
    }
    while (identity != null && !isStopping()) {
      String rejoinReason = runIncarnation(identity, joining);
      if (rejoinReason != null) {
        LOG.warn("Member {} rejoins under a new ID: {}", identity.memberId(), rejoinReason);
        contactAddresses = List.copyOf(context.getPeerAddresses(knownVoters));
        removed = rejoinReason.equals(RestartVerifier.REMOVAL_REASON);
        identity = directory.createEmptyIncarnation(identity.clusterId(), identity.foundingIndex());
        joining = true;
      }
    }
  }

  private @Nullable MemberIdentity awaitFounders(MemberIdentity formatted)
      throws IOException, InterruptedException {
    long snapshotIndex = directory.openSnapshots(formatted).getLatest().getIndex();
    peerStateSource =
        () -> describeIdentity(formatted).setFounding(true).setFoundingIndex(snapshotIndex).build();
    MemberIdentity identity;
    GroupDiscovery discovery = new GroupDiscovery(context);
    do {
      identity = discovery.foundOrJoinGroup(formatted, snapshotIndex);
    } while (identity == null && waitFor(discovery.describeWait()));
    return identity;
  }

  /** Returns the reason why the member needs a new ID, or null after a stop request. */
  private @Nullable String runIncarnation(MemberIdentity identity, boolean joining)
      throws IOException, InterruptedException {
    peerStateSource = null;
    promoted = false;
    RaftNode node;
    try {
      node = new RaftNode(context, identity);
    } catch (CorruptStateException e) {
      if (joining || !canPeersReplace(identity)) {
        throw e;
      }
      knownVoters = identity.founders();
      return requireNonNull(e.getMessage());
    }
    try (ProgressMonitor monitor = new ProgressMonitor(context, node);
        SlowLeaderMonitor leaderMonitor = new SlowLeaderMonitor(context, node)) {
      NodeMaintenance maintenance = new NodeMaintenance(context, node);
      log.setNode(node);
      peerStateSource = () -> describeNode(node, maintenance.getWitnessAddresses());
      // A leader can remove the member between the opening of the gate and the first poll.
      boolean startedAsVoter = isEstablishedVoter(describeConfiguration(node).build());
      if (joining) {
        node.getGate().open(VoteFloor.NONE);
      } else {
        knownVoters = node.getVoters();
        String rejoinReason = checkWitnesses(node, maintenance.getWitnessAddresses());
        if (rejoinReason != null) {
          directory.retireIncarnation(identity, rejoinReason);
          return rejoinReason;
        }
      }
      return serve(node, maintenance, startedAsVoter);
    } catch (IOException e) {
      IOException cause = requireNonNullElse(directory.getStore().getFailure(), e);
      knownVoters = node.getVoters();
      // A disk that damages what a joiner has just written would do so again.
      if (cause instanceof CorruptStateException
          && (promoted || !joining)
          && hasMajorityWithout(describeConfiguration(node).build(), identity)) {
        return requireNonNull(cause.getMessage());
      }
      throw cause;
    } finally {
      peerStateSource = null;
      log.setNode(null);
      node.close();
    }
  }

  /** Returns whether the other voters are a majority, according to them or else to the disk. */
  private boolean canPeersReplace(MemberIdentity identity) throws IOException {
    int storedVoterCount = directory.getFiles(identity).findVoterCount();
    return context.peerClient().queryPeers(context.getPeerAddresses(identity.founders())).stream()
        .filter(peer -> GroupPeers.containsId(peer.getVotersList(), identity.memberId()))
        .max(Comparator.comparingLong(PeerState::getConfigurationIndex))
        .map(peer -> hasMajorityWithout(peer, identity))
        .orElse(
            storedVoterCount == 0
                ? !GroupSettings.getPeerAddresses(context.settings()).isEmpty()
                : storedVoterCount > 2);
  }

  private static boolean hasMajorityWithout(PeerState state, MemberIdentity identity) {
    return GroupPeers.hasMajority(state, id -> !id.equals(identity.memberId()));
  }

  private static boolean isEstablishedVoter(PeerState own) {
    return GroupPeers.containsId(own.getVotersList(), own.getMemberId())
        && !own.getJoiningIdsList().contains(own.getMemberId());
  }

  /** Opens the node's gate, or returns the reason why the member needs a new ID. */
  private @Nullable String checkWitnesses(RaftNode node, List<String> witnessAddresses)
      throws IOException, InterruptedException {
    // A joiner keeps its ID, because a configuration that it has not stored may already name it.
    if (node.isConfiguredAsVoter() && !node.getVoters().contains(getOwnPeer(node))) {
      throw new IOException(
          "the advertised address "
              + context.getOwnAddress()
              + " differs from this member's address among "
              + GroupPeers.getAddresses(node.getVoters())
              + "; to move a member, replace it");
    }
    while (true) {
      announceMember(node);
      Set<String> callerAddresses = new TreeSet<>();
      announcedAddresses.drainTo(callerAddresses);
      RestartVerifier.Result result =
          RestartVerifier.run(
              context,
              describeNode(node, witnessAddresses),
              context.getPeerAddresses(knownVoters),
              callerAddresses);
      if (result instanceof RestartVerifier.Rejected rejected) {
        return rejected.reason();
      }
      if (result instanceof RestartVerifier.Admitted admitted) {
        LOG.info(
            "Member {} passed the witness check with {}",
            node.getIdentity().memberId(),
            admitted.floor());
        node.getGate()
            .preferLog(
                admitted.latestLogEnd(), context.settings().get(GroupSettings.ELECTION_TIMEOUT));
        log.setLeadershipCheck(() -> checkHistories(admitted.histories()));
        node.getGate().open(admitted.floor());
        log.scheduleLeadershipUpdate();
        return null;
      }
      if (!waitFor(((RestartVerifier.Undecided) result).reason())) {
        return null;
      }
    }
  }

  /**
   * Stops the member and returns false if it lacks a witnessed entry. Runs on the service's event
   * loop, because only the applied state has the history IDs.
   */
  boolean checkHistories(List<Authority> histories) {
    for (Authority history : histories) {
      if (context.clusterView().isOwnNode(history)
          && !context.clusterView().containsEntry(history)) {
        log.reportForkedHistory(history.getLogIndex(), "storageId=" + history.getStorageId());
        return false;
      }
    }
    return true;
  }

  private @Nullable String serve(RaftNode node, NodeMaintenance maintenance, boolean startedAsVoter)
      throws IOException, InterruptedException {
    ElectionStarter elections =
        new ElectionStarter(context.peerClient(), node, () -> describeNode(node, List.of()));
    RemovalMonitor removalMonitor =
        new RemovalMonitor(context, node, () -> describeNode(node, List.of()));
    while (waitForNextPoll()) {
      synchronized (node) {
        throwStoreFailure();
        if (!node.isAlive()) {
          // Ratis stops a leader that has removed itself.
          if (node.isInNewestConfiguration()) {
            // Ratis ignores a failed truncation, and then fails an assertion in the next append.
            throw new IOException(
                "the Raft server stopped after an internal error, or because it could not truncate its log in "
                    + directory.getFiles(node.getIdentity()).getLogDirectory());
          }

          node.restartServer(() -> {});
        }
        if ((promoted || startedAsVoter) && detectRemoval(node, removalMonitor)) {
          knownVoters = node.getVoters();
          return RestartVerifier.REMOVAL_REASON;
        }
        if (!promoted && node.isVoting()) {
          promoted = true;
          removed = false;
          contactAddresses = List.of();
          directory.deleteOtherIncarnations(node.getIdentity());
        } else if (!promoted && rejoinCall.isDone()) {
          requestPromotion(node);
        }
        announceMember(node);
        node.enableElections();
        elections.advanceRound();
        maintenance.runOnce();
      }
    }
    // After a fatal error the store may be inconsistent and must not become a snapshot.
    if (log.getNode() != null) {
      log.resign(Long.MAX_VALUE);
      if (node.getVoters().size() > 1) {
        node.transferLeadership();
      }
      maintenance.createSnapshot();
      directory.getCopyMarker().store();
    }
    return null;
  }

  private boolean detectRemoval(RaftNode node, RemovalMonitor removalMonitor) throws IOException {
    if (node.isInNewestConfiguration()) {
      return removalMonitor.pollRemoval();
    }
    // The change that removes a member may still fail, so only its peers know the outcome.
    // Another change may add it again while they are asked.
    return RestartVerifier.isRemoved(
            context.peerClient(),
            describeNode(node, List.of()),
            context.getPeerAddresses(node.getVoters()))
        && !node.isInNewestConfiguration();
  }

  private void announceMember(RaftNode node) {
    if (!node.hasKnownLeader() && announcement.isDone()) {
      announcement = context.peerClient().announceMember(getOwnPeer(node), node.getVoters());
    }
  }

  private void throwStoreFailure() throws IOException {
    IOException failure = directory.getStore().getFailure();
    if (failure != null) {
      throw failure;
    }
  }

  private void requestPromotion(RaftNode node) throws IOException {
    // A promotion deletes the earlier IDs, and a damaged one has not had a witness check.
    long predecessorIndex = directory.findPredecessorIndex(node.getIdentity());
    if (predecessorIndex > 0 && !node.hasKnownLeader()) {
      RestartVerifier.checkPredecessor(
          context.peerClient(),
          describeIdentity(node.getIdentity()).build(),
          context.getPeerAddresses(knownVoters),
          predecessorIndex);
    }
    List<CompletableFuture<?>> calls = new ArrayList<>();
    contactAddresses = List.copyOf(context.getPeerAddresses(knownVoters));
    for (String address : contactAddresses) {
      calls.add(
          context
              .peerClient()
              .callMember(address, RaftMethods.REJOIN_GROUP, getOwnPeer(node), REJOIN_TIMEOUT));
    }
    logWait("promotion by the leader; a new address needs 'admin replace-member'");
    rejoinCall = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private GroupPeer getOwnPeer(RaftNode node) {
    return GroupPeers.create(node.getIdentity().memberId(), context.getOwnAddress());
  }

  private PeerState.Builder describeIdentity(MemberIdentity identity) {
    return PeerState.newBuilder()
        .setClusterId(identity.clusterId())
        .setClusterUuid(directory.getClusterUuid())
        .setMemberId(identity.memberId())
        .setAddress(context.getOwnAddress())
        .setMaxFeatureLevel(VersionRange.FEATURE_LEVELS.max())
        .setFoundingIndex(identity.foundingIndex());
  }

  private PeerState.Builder describeConfiguration(RaftNode node) {
    return node.describeConfiguration(describeIdentity(node.getIdentity()));
  }

  private PeerState describeNode(RaftNode node, List<String> witnessAddresses) {
    LogPosition committed = log.getAppliedPosition();
    LogPosition last = node.getLastPosition();
    return describeConfiguration(node)
        .setTerm(node.getTerm())
        .setCommittedIndex(committed.index())
        .setCommittedTerm(committed.term())
        .setLastIndex(last.index())
        .setLastTerm(last.term())
        .setLeaderSilent(node.isLeaderSilent())
        .putAllAcknowledgedIndexes(node.getAcknowledgedIndexes())
        .addAllWitnessAddresses(witnessAddresses)
        .build();
  }

  /** Returns false after a stop request. */
  private boolean waitFor(String reason) throws InterruptedException {
    logWait(reason);
    waitCount.incrementAndGet();
    return waitForNextPoll();
  }

  private void logWait(String reason) {
    if (!reason.equals(waitReason)) {
      LOG.info("Waiting for {}", reason);
      waitReason = reason;
    }
  }

  private boolean waitForNextPoll() throws InterruptedException {
    return !stopRequested.await(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean isStopping() {
    return stopRequested.getCount() == 0;
  }
}
