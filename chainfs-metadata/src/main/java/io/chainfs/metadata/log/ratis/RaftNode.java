package io.chainfs.metadata.log.ratis;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.AcknowledgmentFile;
import io.chainfs.metadata.log.directory.CopyMarker;
import io.chainfs.metadata.log.directory.IncarnationFiles;
import io.chainfs.metadata.log.directory.LogDirectorySyncer;
import io.chainfs.metadata.log.directory.MemberIdentity;
import io.chainfs.metadata.log.peer.GroupPeers;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.log.snapshot.SnapshotStore;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.metadata.message.RaftMessage;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ElectionControl;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Ratis server of one member ID. Thread-safe; holding its monitor excludes a restart. */
public final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(IncarnationFiles.GROUP_UUID);

  /** A running server. Installing a snapshot replaces it. */
  private record Instance(
      RaftServer server,
      RaftServer.Division division,
      RaftStateMachine stateMachine,
      ElectionRunner elections,
      AcknowledgmentFile acknowledgments) {
    void close() throws IOException {
      try (acknowledgments) {
        elections.close();
        server.close();
      }
    }
  }

  private final MemberContext context;
  private final MemberIdentity identity;
  private final IncarnationFiles files;
  private final SnapshotStore snapshots;
  private final PeerRequestHandler requestHandler;
  private final LogDirectorySyncer directorySyncer;
  private final VoteGate gate = new VoteGate();
  private final RaftTransport transport;
  private final ApplyBacklog applyBacklog = new ApplyBacklog();

  private final ClientId clientId = ClientId.randomId();
  private volatile Instance instance;
  private volatile boolean leaderDown;

  /** The term whose leader accepts no connection from this member, or -1. */
  private volatile long unreachableLeaderTerm = -1;

  private boolean closed;

  /** Loads the latest snapshot into the store and starts Ratis behind a closed {@link VoteGate}. */
  public RaftNode(MemberContext context, MemberIdentity identity) throws IOException {
    this.identity = identity;
    this.context = context;
    files = context.directory().getFiles(identity);
    getCopyMarker().checkFileTimes(files);
    snapshots = context.directory().openSnapshots(identity);
    directorySyncer =
        new LogDirectorySyncer(
            files.getLogDirectory(), context.syncFunction(), context.fatalErrorHandler());
    transport =
        new RaftTransport(
            context.peerClient(),
            gate,
            getCopyMarker(),
            context.directory().getStore()::reportFailure);
    instance = startInstance();
    requestHandler = new PeerRequestHandler(this, context.fatalErrorHandler());
  }

  private Instance startInstance() throws IOException {
    AcknowledgmentFile acknowledgments = files.prepareLog(snapshots.getLatest());
    try {
      context.log().loadSnapshot(snapshots.getLatest());
      return startServer(acknowledgments);
    } catch (IOException | RuntimeException e) {
      acknowledgments.close();
      throw e;
    }
  }

  private Instance startServer(AcknowledgmentFile acknowledgments) throws IOException {
    RaftStateMachine stateMachine =
        new RaftStateMachine(
            context.log(),
            snapshots,
            directorySyncer,
            acknowledgments,
            context.fatalErrorHandler());
    // A member whose initial group omits it stays in STARTING and can never vote.
    List<RaftPeer> initialPeers =
        identity.origin() == MemberIdentity.Origin.FOUNDER
            ? RaftPeers.toRaftPeers(identity.founders(), RaftPeerRole.FOLLOWER)
            : RaftPeers.toRaftPeers(
                List.of(GroupPeers.create(identity.memberId(), context.getOwnAddress())),
                RaftPeerRole.LISTENER);
    Parameters parameters = new Parameters();
    parameters.put(RaftRpcType.TRANSPORT_PARAMETER, transport, RaftTransport.class);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(identity.memberId()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, initialPeers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(
                RatisProperties.create(
                    files.getRaftDirectory(),
                    context.settings().get(GroupSettings.ELECTION_TIMEOUT)))
            .setParameters(parameters)
            .build();
    try {
      RaftServer.Division division = server.getDivision(GROUP_ID);
      stateMachine.setCommittedIndexSource(() -> division.getRaftLog().getLastCommittedIndex());
      ElectionRunner elections =
          new ElectionRunner(this, division, transport, context.fatalErrorHandler());
      server.start();
      return new Instance(server, division, stateMachine, elections, acknowledgments);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException(
          "cannot open the Raft log in " + files.getLogDirectory() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Restarts Ratis on a snapshot from the leader. Its own installation would adopt the
   * configuration of a rejected request, and keep divergent entries that the snapshot covers.
   */
  synchronized void installSnapshot(Snapshot snapshot) throws IOException {
    restartServer(() -> snapshots.publish(snapshot));
  }

  /** Stops Ratis, runs {@code action}, and starts Ratis on the latest snapshot. */
  public synchronized void restartServer(Tasks.Action action) throws IOException {
    if (closed || context.log().getNode() == null) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "the member is stopping");
    }
    try {
      instance.close();
      action.run();
      instance = startInstance();
    } catch (IOException e) {
      context.directory().getStore().reportFailure(e);
      throw e;
    }
  }

  public AcknowledgmentFile getAcknowledgments() {
    return instance.acknowledgments();
  }

  /** Makes the vote durable, and records that {@code term} and the log up to {@code index} are. */
  void recordAcknowledgment(long term, long index) throws IOException {
    directorySyncer.syncIfVoteChanged(getElectionControl().storeVote());
    getAcknowledgments().advanceTo(term, index);
  }

  public LogDirectorySyncer getDirectorySyncer() {
    return directorySyncer;
  }

  CopyMarker getCopyMarker() {
    return context.directory().getCopyMarker();
  }

  /**
   * Returns whether this follower holds every entry that a leader of {@code term} knows as
   * committed.
   */
  boolean hasCaughtUp(long term, long leaderCommitIndex) {
    // A new leader learns the commit index only with the first entry of its term.
    return context.log().getAppliedTerm() == term && getCommittedIndex() >= leaderCommitIndex;
  }

  /** {@code commit} has the term and the commit index of a leader's request. */
  void recordLeaderCommit(LogPosition commit) {
    applyBacklog.recordCommit(commit, context.log().getAppliedPosition(), System.nanoTime());
  }

  /** Returns whether this follower lags its leader by seconds, or has yet to catch up once. */
  public boolean hasApplyBacklog() {
    return applyBacklog.isPresent(context.log().getAppliedPosition(), System.nanoTime());
  }

  void setUnreachableLeaderTerm(long term) {
    unreachableLeaderTerm = term;
  }

  /** Sets the fields of {@code reply} by which the leader selects a successor. */
  RaftMessage.Builder describeFollower(RaftMessage.Builder reply) {
    return reply
        .setAppliedIndex(context.log().getAppliedPosition().index())
        .setApplyBacklog(hasApplyBacklog())
        .setLeaderUnreachable(unreachableLeaderTerm == getTerm());
  }

  ElectionControl getElectionControl() {
    return new ElectionControl(instance.division());
  }

  ElectionRunner getElections() {
    return instance.elections();
  }

  RaftServer getServer() {
    return instance.server();
  }

  long getCommittedIndex() {
    return instance.division().getRaftLog().getLastCommittedIndex();
  }

  public LogPosition getLastPosition() {
    TermIndex last = instance.division().getRaftLog().getLastEntryTermIndex();
    return last == null
        ? snapshots.getLatest().getPosition()
        : new LogPosition(last.getTerm(), last.getIndex());
  }

  /** Writes a snapshot of the applied state, unless the latest one is current. */
  public synchronized void createSnapshot() throws IOException {
    LogPosition position = context.log().getAppliedPosition();
    if (position.index() > snapshots.getLatest().getIndex()) {
      snapshots.createSnapshot(
          context.directory().getStore(),
          position,
          instance.stateMachine().takeConfiguration(position.index()));
    }
  }

  public MemberIdentity getIdentity() {
    return identity;
  }

  public PeerRequestHandler getRequestHandler() {
    return requestHandler;
  }

  public VoteGate getGate() {
    return gate;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  public boolean isAlive() {
    return getInfo().isAlive();
  }

  public long getTerm() {
    return getInfo().getCurrentTerm();
  }

  /** Unlike {@link #isLeaderOfTerm}, does not require a commit in the current term. */
  public boolean isRaftLeader() {
    return getInfo().isLeader();
  }

  public boolean hasKnownLeader() {
    return getInfo().getLeaderId() != null;
  }

  /** Returns an empty string unless the configuration names the known leader. */
  public String getLeaderAddress() {
    RaftPeer leader = getConfiguration().getPeer(getInfo().getLeaderId());
    return leader == null ? "" : leader.getAddress();
  }

  DivisionInfo getInfo() {
    return instance.division().getInfo();
  }

  RaftConfiguration getConfiguration() {
    return instance.division().getRaftConf();
  }

  /** Returns the configuration whose majorities the next commit needs. */
  RaftConfiguration getEffectiveConfiguration() {
    return requireNonNullElse(
        transport.findAwaitedConfiguration(getInfo().getCurrentTerm()), getConfiguration());
  }

  /** Sets the fields of {@code state} that describe {@link #getEffectiveConfiguration}. */
  public PeerState.Builder describeConfiguration(PeerState.Builder state) {
    return RaftPeers.setConfiguration(state, getEffectiveConfiguration());
  }

  /** Returns null while the configuration is joint or not applied. */
  public @Nullable List<GroupPeer> findStableVoters() {
    RaftConfiguration configuration = getConfiguration();
    return configuration.getPreviousPeers().isEmpty()
            && configuration.getLogEntryIndex() <= context.log().getAppliedPosition().index()
        ? RaftPeers.fromRaftPeers(configuration.getCurrentPeers())
        : null;
  }

  /** Returns the log index of the configuration entry of {@link #getVoters}. */
  public long getConfigurationIndex() {
    return getConfiguration().getLogEntryIndex();
  }

  /** During a membership change, returns the voters of both configurations. */
  public List<GroupPeer> getVoters() {
    return RaftPeers.fromRaftPeers(getConfiguration().getAllPeers());
  }

  /** During a membership change, considers only the new voters. */
  public boolean isInNewestConfiguration() {
    return GroupPeers.containsId(
        RaftPeers.fromRaftPeers(getConfiguration().getCurrentPeers()), identity.memberId());
  }

  public boolean isConfiguredAsVoter() {
    return getConfiguration().getPeer(getServer().getId()) != null;
  }

  /**
   * A new voter adds no fault tolerance while a majority of the previous voters is required too.
   */
  public boolean isVoting() {
    List<GroupPeer> previousVoters = RaftPeers.fromRaftPeers(getConfiguration().getPreviousPeers());
    return gate.isOpen()
        && (previousVoters.isEmpty() || GroupPeers.containsId(previousVoters, identity.memberId()))
        && isConfiguredAsVoter()
        && !getInfo().isListener()
        && getInfo().getLifeCycleState() == LifeCycle.State.RUNNING;
  }

  /** The term is read last: it only grows, and it changes after the role. */
  public boolean isLeaderOfTerm(long term) {
    return getInfo().isLeader() && getInfo().isLeaderReady() && getInfo().getCurrentTerm() == term;
  }

  /** Returns whether this follower has missed its leader for long enough to replace it. */
  public boolean isLeaderSilent() {
    return leaderDown ? hasMissedHeartbeats() : isSilentFor(getElectionTimeoutNanos());
  }

  public boolean hasMissedHeartbeats() {
    return isSilentFor(getElectionTimeoutNanos() / 4);
  }

  /** Records whether the leader's machine refuses connections, which ends the wait for it. */
  public void setLeaderDown(boolean leaderDown) {
    this.leaderDown = leaderDown;
  }

  long getElectionTimeoutNanos() {
    return context.settings().get(GroupSettings.ELECTION_TIMEOUT).toNanos();
  }

  private boolean isSilentFor(long nanos) {
    return requestHandler.getSilenceNanos() >= nanos
        && getInfo().isFollower()
        && getInfo().getLeaderId() != null
        && isVoting();
  }

  /**
   * Lets the current server stand for election. It does not before this call, so a sole member
   * appends nothing before its witness check.
   */
  public void enableElections() {
    getElections().start();
  }

  /** Replaces a silent leader without a pre-vote, as if it had transferred its role. */
  public void startElection() throws IOException {
    // The lock excludes an append that would change the log during the vote.
    synchronized (instance.division()) {
      RaftPeerId leaderId = getInfo().getLeaderId();
      if (leaderId == null || !isLeaderSilent()) {
        return;
      }
      getElections().acceptTransfer(createTransferRequest(leaderId, getServer().getId()));
    }
  }

  /** Blocks until {@code successor} answers. Ratis transfers only after applying the whole log. */
  void requestElection(FollowerAppender successor) throws IOException {
    transport.startLeaderElection(
        createTransferRequest(getServer().getId(), successor.getFollowerId()));
  }

  private StartLeaderElectionRequestProto createTransferRequest(
      RaftPeerId leaderId, RaftPeerId successorId) {
    LogPosition last = getLastPosition();
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(leaderId.toByteString())
                .setReplyId(successorId.toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP_ID.toByteString())))
        .setLeaderLastEntry(TermIndex.valueOf(last.term(), last.index()).toProto())
        .build();
  }

  public long getLastIndex() {
    return Math.max(
        instance.division().getRaftLog().getNextIndex() - 1, snapshots.getLatest().getIndex());
  }

  public long getSyncedIndex() {
    return instance.division().getRaftLog().getFlushIndex();
  }

  /** Returns a term above which this member has helped no leader to commit. */
  public long getWitnessedTerm() throws ChainFsException {
    return Math.max(gate.getFloor().committedTerm(), getInfo().getCurrentTerm());
  }

  /** Returns, by member ID, the highest committed index that the member is known to have synced. */
  public Map<String, Long> getAcknowledgedIndexes() {
    Map<String, Long> indexes = new HashMap<>();
    for (CommitInfoProto info : instance.division().getCommitInfos()) {
      indexes.put(info.getServer().getId().toStringUtf8(), info.getCommitIndex());
    }
    long committedIndex = instance.division().getRaftLog().getLastCommittedIndex();
    for (FollowerAppender appender : transport.getRunningAppenders()) {
      long index = Math.min(committedIndex, appender.getFollower().getMatchIndex());
      indexes.merge(appender.getFollowerId().toString(), index, Math::max);
    }
    return indexes;
  }

  /** Appends on the calling thread, without waiting for I/O. Returns false if Ratis refuses. */
  boolean tryAppend(Proposal proposal) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(getServer().getId())
            .setGroupId(GROUP_ID)
            .setCallId(CallId.getAndIncrement())
            .setMessage(proposal)
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The same method of RaftServer blocks on a hand-off to a thread pool.
      return ((RaftClientAsynchronousProtocol) instance.division())
          .submitClientRequestAsync(request)
          .handle((reply, error) -> error == null && reply.isSuccess())
          .getNow(true);
    } catch (IOException e) {
      LOG.warn("Append in term {} failed: {}", proposal.term(), e.getMessage());
      return false;
    }
  }

  /** Brings new voters up to date as non-voters, then changes the group by joint consensus. */
  public CompletableFuture<Void> changeVoters(
      List<GroupPeer> expectedVoters, List<GroupPeer> newVoters) {
    SetConfigurationRequest.Arguments arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(RaftPeers.toRaftPeers(expectedVoters, RaftPeerRole.FOLLOWER))
            .setServersInNewConf(RaftPeers.toRaftPeers(newVoters, RaftPeerRole.FOLLOWER))
            .build();
    try {
      return getServer()
          .setConfigurationAsync(
              new SetConfigurationRequest(
                  clientId, getServer().getId(), GROUP_ID, CallId.getAndIncrement(), arguments))
          .thenCompose(
              reply ->
                  reply.getException() == null
                      ? CompletableFuture.completedFuture(null)
                      : CompletableFuture.failedFuture(reply.getException()));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Blocks until the preferred or the most up-to-date follower leads. Failing that, steps down. */
  public void transferLeadership() {
    String preferredAddress = context.log().takeSuccessorAddress();
    getResponsiveVoters().stream()
        .max(
            Comparator.comparing(
                    (FollowerAppender voter) -> voter.getAddress().equals(preferredAddress))
                .thenComparing(voter -> !voter.hasApplyBacklog())
                .thenComparingLong(FollowerAppender::getMatchIndex))
        .ifPresent(voter -> requestTransfer(voter.getFollowerId()));
    if (getInfo().isLeader()) {
      requestTransfer(null);
    }
  }

  /** Resigns and blocks for the transfer, without waiting for a snapshot that is being written. */
  void transferLeadershipTo(FollowerAppender successor) {
    context.log().resignFor(successor.getAddress());
    requestTransfer(successor.getFollowerId());
  }

  /** Returns the voters that answer this leader, without itself. */
  List<FollowerAppender> getResponsiveVoters() {
    return transport.getRunningAppenders().stream()
        .filter(FollowerAppender::isResponsive)
        .filter(appender -> getConfiguration().getPeer(appender.getFollowerId()) != null)
        .toList();
  }

  /** Returns true on a member that does not lead. */
  boolean haveVotersApplied(long index) {
    return transport.getRunningAppenders().stream()
        .filter(appender -> getConfiguration().getPeer(appender.getFollowerId()) != null)
        .allMatch(voter -> voter.getAppliedIndex() >= index);
  }

  private void requestTransfer(@Nullable RaftPeerId successorId) {
    long timeoutMillis = 2L * instance.division().properties().maxRpcTimeoutMs();
    try {
      RaftClientReply reply =
          getServer()
              .transferLeadership(
                  new TransferLeadershipRequest(
                      clientId,
                      getServer().getId(),
                      GROUP_ID,
                      CallId.getAndIncrement(),
                      successorId,
                      timeoutMillis));
      if (!reply.isSuccess()) {
        throw reply.getException();
      }
    } catch (IOException e) {
      LOG.warn("Leadership transfer failed: {}", e.getMessage());
    }
  }

  /**
   * Deletes old snapshots, and log segments up to {@code maxIndex} that no reachable follower
   * needs.
   */
  public void purgeLog(long scrubbedSnapshotIndex, long maxIndex) throws IOException {
    List<Long> retainedIndexes = new ArrayList<>(List.of(scrubbedSnapshotIndex));
    transport
        .getRunningAppenders()
        .forEach(appender -> retainedIndexes.add(appender.getSendingSnapshotIndex()));
    long unusedIndex = Math.min(maxIndex, snapshots.deleteOldSnapshots(retainedIndexes));
    long requiredIndex =
        transport.getRunningAppenders().stream()
            .mapToLong(FollowerAppender::getRequiredIndex)
            .min()
            .orElse(Long.MAX_VALUE);
    if (requiredIndex < instance.division().getRaftLog().getStartIndex()) {
      return; // A snapshot is being transferred.
    }
    // Ratis keeps a follower's divergent entries if they extend past an installed snapshot.
    // Retaining more entries than a tail can diverge rules that out.
    long retainedIndex = snapshots.getLatest().getIndex() - 2 * RatisProperties.MAX_PENDING_ENTRIES;
    long purgeIndex = Math.min(unusedIndex, Math.min(retainedIndex, requiredIndex - 1));
    // The file that holds the configuration must be durable before its entry is purged.
    directorySyncer.sync();
    CompletableFuture<Long> purge = instance.division().getRaftLog().purge(purgeIndex);
    long startIndex = instance.division().getRaftLog().getStartIndex();
    purge.thenRun(() -> completePurge(startIndex));
  }

  /** Ratis ignores a failed deletion, and would keep the segment until its next start. */
  private void completePurge(long startIndex) {
    try {
      files.deleteSegmentsBefore(startIndex);
    } catch (IOException e) {
      context.fatalErrorHandler().accept(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    instance.close();
  }
}
