package io.chainfs.metadata.log;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.GroupPeer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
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
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Ratis server of one member ID. Thread-safe, except for the handlers of peers' requests. */
final class RaftNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftNode.class);

  /** Member IDs are random, so they already keep different groups apart. */
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  private final MemberIdentity identity;
  private final SnapshotStore snapshots;
  private final SnapshotReceiver snapshotReceiver;
  private final LogDirectorySyncer directorySyncer;
  private final VoteGate gate = new VoteGate();
  private final RaftTransport transport;
  private final RaftStateMachine stateMachine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final ClientId clientId = ClientId.randomId();

  /** Loads the latest snapshot into the store and starts Ratis behind a closed {@link VoteGate}. */
  RaftNode(MemberContext context, MemberIdentity identity) throws IOException {
    this.identity = identity;
    Path raftDirectory = context.directory().getRaftDirectory(identity);
    Path logDirectory = getLogDirectory(raftDirectory);
    Path groupDirectory = requireNonNull(logDirectory.getParent());
    snapshots = context.directory().openSnapshots(identity);
    TermIndex position = snapshots.getLatest().getTermIndex();
    RaftLogRecovery.recover(logDirectory, position.getIndex());
    context.log().loadSnapshot(snapshots.getDirectory(position), position);
    DurableFiles.createDirectories(groupDirectory);

    snapshotReceiver = new SnapshotReceiver(snapshots.getIncomingDirectory());
    directorySyncer =
        new LogDirectorySyncer(logDirectory, context.syncFunction(), context.fatalErrorHandler());
    transport =
        new RaftTransport(context.peerClient(), gate, directorySyncer, context.fatalErrorHandler());
    stateMachine =
        new RaftStateMachine(
            context.log(), snapshots, directorySyncer, context.fatalErrorHandler());
    // A member whose initial group omits it stays in STARTING and can never vote.
    List<RaftPeer> initialPeers =
        identity.origin() == MemberIdentity.Origin.FOUNDER
            ? GroupPeers.toRaftPeers(identity.founders(), RaftPeerRole.FOLLOWER)
            : GroupPeers.toRaftPeers(
                List.of(GroupPeers.create(identity.memberId(), context.getOwnAddress())),
                RaftPeerRole.LISTENER);
    Parameters parameters = new Parameters();
    parameters.put(RaftRpcType.TRANSPORT_PARAMETER, transport, RaftTransport.class);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(identity.memberId()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, initialPeers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(
                RatisProperties.create(
                    raftDirectory, context.settings().get(GroupSettings.ELECTION_TIMEOUT)))
            .setParameters(parameters)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP_ID);
      DurableFiles.sync(groupDirectory);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException(
          "cannot open the Raft log in " + logDirectory + ": " + e.getMessage(), e);
    }
  }

  static Path getLogDirectory(Path raftDirectory) {
    return raftDirectory.resolve(GROUP_ID.getUuid().toString()).resolve("current");
  }

  MemberIdentity getIdentity() {
    return identity;
  }

  VoteGate getGate() {
    return gate;
  }

  SnapshotStore getSnapshots() {
    return snapshots;
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  RaftConfiguration getConfiguration() {
    return division.getRaftConf();
  }

  /** During a membership change, returns the voters of both configurations. */
  List<GroupPeer> getVoters() {
    return GroupPeers.fromRaftPeers(getConfiguration().getAllPeers());
  }

  boolean isConfiguredAsVoter() {
    return getConfiguration().getPeer(server.getId()) != null;
  }

  boolean isVoting() {
    return gate.isOpen()
        && isConfiguredAsVoter()
        && !getInfo().isListener()
        && getInfo().getLifeCycleState() == LifeCycle.State.RUNNING;
  }

  /** The term is read last: it only grows, and it changes after the role. */
  boolean isLeaderOfTerm(long term) {
    return getInfo().isLeader() && getInfo().isLeaderReady() && getInfo().getCurrentTerm() == term;
  }

  long getLastIndex() {
    return Math.max(division.getRaftLog().getNextIndex() - 1, snapshots.getLatest().getIndex());
  }

  long getSyncedIndex() {
    return division.getRaftLog().getFlushIndex();
  }

  /** Returns a term above which this member has helped no leader to commit. */
  long getWitnessedTerm() throws ChainFsException {
    return Math.max(gate.getFloor().committedTerm(), getInfo().getCurrentTerm());
  }

  /** Returns, by member ID, the highest committed index that the member is known to have synced. */
  Map<String, Long> getAcknowledgedIndexes() {
    Map<String, Long> indexes = new HashMap<>();
    for (CommitInfoProto info : division.getCommitInfos()) {
      indexes.put(info.getServer().getId().toStringUtf8(), info.getCommitIndex());
    }
    long committedIndex = division.getRaftLog().getLastCommittedIndex();
    for (FollowerAppender appender : transport.getRunningAppenders()) {
      long index = Math.min(committedIndex, appender.getFollower().getMatchIndex());
      indexes.merge(appender.getFollowerId().toString(), index, Math::max);
    }
    return indexes;
  }

  RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    gate.checkCandidate(request);
    RequestVoteReplyProto reply = server.requestVote(request);
    if (!request.getPreVote()) {
      directorySyncer.sync();
    }
    return reply;
  }

  AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
    gate.checkLeader(request.getLeaderTerm());
    AppendEntriesReplyProto reply = server.appendEntries(request);
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      directorySyncer.syncIfTermChanged(request.getLeaderTerm());
    }
    return reply;
  }

  InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    gate.checkLeader(request.getLeaderTerm());
    if (stateMachine.getLifeCycleState() == LifeCycle.State.PAUSED) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "the previous snapshot is still being loaded");
    }
    stateMachine.setIncomingPosition(TermIndex.valueOf(request.getSnapshotChunk().getTermIndex()));
    return server.installSnapshot(snapshotReceiver.receive(request));
  }

  StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request)
      throws IOException {
    gate.checkLeader(request.getLeaderLastEntry().getTerm());
    return server.startLeaderElection(request);
  }

  /** Appends on the calling thread, without waiting for I/O. Returns false if Ratis refuses. */
  boolean tryAppend(Proposal proposal) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(CallId.getAndIncrement())
            .setMessage(proposal)
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The same method of RaftServer blocks on a hand-off to a thread pool.
      return ((RaftClientAsynchronousProtocol) division)
          .submitClientRequestAsync(request)
          .handle((reply, error) -> error == null && reply.isSuccess())
          .getNow(true);
    } catch (IOException e) {
      LOG.warn("Append in term {} failed: {}", proposal.term(), e.getMessage());
      return false;
    }
  }

  /** Brings new voters up to date as non-voters, then changes the group by joint consensus. */
  CompletableFuture<RaftClientReply> changeVoters(
      List<GroupPeer> expectedVoters, List<GroupPeer> newVoters) {
    SetConfigurationRequest.Arguments arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(GroupPeers.toRaftPeers(expectedVoters, RaftPeerRole.FOLLOWER))
            .setServersInNewConf(GroupPeers.toRaftPeers(newVoters, RaftPeerRole.FOLLOWER))
            .build();
    try {
      return server.setConfigurationAsync(
          new SetConfigurationRequest(
              clientId, server.getId(), GROUP_ID, CallId.getAndIncrement(), arguments));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Blocks until the most up-to-date follower leads. Failing that, steps down. */
  void transferLeadership() {
    transport.getRunningAppenders().stream()
        .filter(
            appender ->
                appender.isResponsive()
                    && getConfiguration().getPeer(appender.getFollowerId()) != null)
        .max(Comparator.comparingLong(appender -> appender.getFollower().getMatchIndex()))
        .ifPresent(appender -> requestTransfer(appender.getFollowerId()));
    if (getInfo().isLeader()) {
      requestTransfer(null);
    }
  }

  private void requestTransfer(@Nullable RaftPeerId successorId) {
    long timeoutMillis = 2L * division.properties().maxRpcTimeoutMs();
    try {
      RaftClientReply reply =
          server.transferLeadership(
              new TransferLeadershipRequest(
                  clientId,
                  server.getId(),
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

  /** Deletes old snapshots and log segments, except those that a reachable follower still needs. */
  void purgeLog() throws IOException {
    long oldestSnapshotIndex =
        snapshots.deleteOldSnapshots(
            transport.getRunningAppenders().stream()
                .map(FollowerAppender::getSendingSnapshotIndex)
                .toList());
    long requiredIndex =
        transport.getRunningAppenders().stream()
            .mapToLong(FollowerAppender::getRequiredIndex)
            .min()
            .orElse(Long.MAX_VALUE);
    if (requiredIndex < division.getRaftLog().getStartIndex()) {
      return; // A snapshot is being transferred.
    }
    // Ratis keeps a follower's divergent entries if they extend past an installed snapshot.
    // Retaining more entries than a tail can diverge rules that out.
    long retainedIndex = snapshots.getLatest().getIndex() - 2 * RatisProperties.MAX_PENDING_ENTRIES;
    long purgeIndex = Math.min(oldestSnapshotIndex, Math.min(retainedIndex, requiredIndex - 1));
    // The file that holds the configuration must be durable before its entry is purged.
    directorySyncer.sync();
    division.getRaftLog().purge(purgeIndex);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
