package io.chainfs.metadata.log.ratis;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.member.RaftEndpoint;
import io.chainfs.metadata.log.peer.PeerClient;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.message.RaftMessage;
import io.chainfs.metadata.message.RaftTerm;
import io.chainfs.metadata.message.SnapshotChunk;
import io.chainfs.metadata.message.SnapshotChunkReply;
import io.chainfs.metadata.message.TermQuery;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/** Sends the requests of Ratis over ChainFS RPC. {@link RaftEndpoint} receives them. */
final class RaftTransport implements ServerFactory, RaftServerRpc {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(30);

  /** A vote takes several syncs. */
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(30);

  /** A request, other than a pre-vote, for which the current round of Ratis waits. */
  record PendingVote(RaftPeerId voterId, long term, long startNanos) {}

  /** Makes the member's vote for itself durable. */
  interface TermRecorder {
    void recordTerm(long term) throws IOException;
  }

  private final PeerClient peerClient;
  private final VoteGate gate;
  private final TermRecorder termRecorder;
  private final Consumer<IOException> corruptionHandler;
  private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, FollowerAppender> appenders = new ConcurrentHashMap<>();
  private final Set<PendingVote> pendingVotes = ConcurrentHashMap.newKeySet();
  private @Nullable OldMajorityBarrier barrier;

  RaftTransport(
      PeerClient peerClient,
      VoteGate gate,
      TermRecorder termRecorder,
      Consumer<IOException> corruptionHandler) {
    this.peerClient = peerClient;
    this.gate = gate;
    this.termRecorder = termRecorder;
    this.corruptionHandler = corruptionHandler;
  }

  /**
   * Returns the joint configuration whose old voters the leader of {@code term} waits for, or null.
   */
  synchronized @Nullable RaftConfiguration findAwaitedConfiguration(long term) {
    return barrier == null || barrier.getTerm() != term || barrier.isOpen()
        ? null
        : barrier.getConfiguration();
  }

  /** Returns one appender per follower on the leader, and none on other members. */
  List<FollowerAppender> getRunningAppenders() {
    return appenders.values().stream().filter(FollowerAppender::isRunning).toList();
  }

  @Override
  public synchronized LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    if (barrier == null || barrier.getTerm() != division.getInfo().getCurrentTerm()) {
      barrier = new OldMajorityBarrier(division);
    }
    FollowerAppender appender =
        new FollowerAppender(division, leaderState, follower, this, barrier, corruptionHandler);
    appenders.put(follower.getId(), appender);
    return appender;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    PendingVote vote =
        new PendingVote(
            RaftPeerId.valueOf(request.getServerRequest().getReplyId()),
            request.getCandidateTerm(),
            System.nanoTime());
    if (!request.getPreVote()) {
      pendingVotes.add(vote);
    }
    try {
      return Tasks.await(sendVoteRequest(request));
    } finally {
      pendingVotes.remove(vote);
    }
  }

  List<PendingVote> getPendingVotes(long term) {
    return pendingVotes.stream().filter(vote -> vote.term() == term).toList();
  }

  CompletableFuture<RequestVoteReplyProto> sendVoteRequest(RequestVoteRequestProto request)
      throws IOException {
    gate.checkCandidate(request);
    if (!request.getPreVote()) {
      termRecorder.recordTerm(request.getCandidateTerm());
    }
    // Ratis would close a removed member, which is indistinguishable from an internal failure.
    return send(
            RaftMethods.REQUEST_VOTE,
            request.getServerRequest(),
            request.toByteArray(),
            request.getPreVote() ? REQUEST_TIMEOUT : VOTE_TIMEOUT)
        .thenCompose(
            reply ->
                Tasks.submit(
                    Runnable::run,
                    () ->
                        RequestVoteReplyProto.newBuilder()
                            .mergeFrom(reply)
                            .setShouldShutdown(false)
                            .build()));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(Tasks.await(sendEntries(request)));
  }

  /** Returns the serialized reply. */
  CompletableFuture<byte[]> sendEntries(AppendEntriesRequestProto request) {
    return send(
        RaftMethods.APPEND_ENTRIES,
        request.getServerRequest(),
        request.toByteArray(),
        REQUEST_TIMEOUT);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    throw new IOException("snapshots are transferred by FollowerAppender, not by Ratis");
  }

  CompletableFuture<SnapshotChunkReply> sendSnapshotChunk(SnapshotChunk chunk) {
    return callUnlessStalled(
        RaftPeerId.valueOf(chunk.getRecipientId()),
        RaftMethods.INSTALL_SNAPSHOT,
        chunk,
        SNAPSHOT_CHUNK_TIMEOUT);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        Tasks.await(
            send(
                RaftMethods.START_ELECTION,
                request.getServerRequest(),
                request.toByteArray(),
                REQUEST_TIMEOUT)));
  }

  CompletableFuture<RaftTerm> queryTerm(RaftPeerId peerId) {
    TermQuery query = TermQuery.newBuilder().setRecipientId(peerId.toString()).build();
    return peerClient.callMember(getAddress(peerId), RaftMethods.GET_TERM, query, REQUEST_TIMEOUT);
  }

  private CompletableFuture<byte[]> send(
      RpcMethod<RaftMessage, RaftMessage> method,
      RaftRpcRequestProto header,
      byte[] payload,
      Duration timeout) {
    RaftPeerId recipientId = RaftPeerId.valueOf(header.getReplyId());
    RaftMessage message =
        RaftMessage.newBuilder()
            .setRecipientId(recipientId.toString())
            .setPayload(UnsafeByteOperations.unsafeWrap(payload))
            .build();

    return callUnlessStalled(recipientId, method, message, timeout)
        .thenApply(reply -> reply.getPayload().toByteArray());
  }

  /** Without its heartbeats and vote requests, the peers of a stalled member elect another. */
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callUnlessStalled(
      RaftPeerId peerId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return gate.isStalled()
        ? CompletableFuture.failedFuture(
            new ChainFsException(
                ErrorCode.UNAVAILABLE,
                "this member has stalled; check the disks of metadata.directory and of its log files"))
        : peerClient.callMember(getAddress(peerId), method, request, timeout);
  }

  private String getAddress(RaftPeerId peerId) {
    return requireNonNull(addresses.get(peerId));
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> addresses.put(peer.getId(), peer.getAddress()));
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new RaftRpcType();
  }

  /** Ratis uses this only to describe a member that is absent from its configuration. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  // The listener and the connections outlive the Ratis server, and reconnect by themselves.

  @Override
  public void start() {}

  @Override
  public void handleException(RaftPeerId peerId, Exception error, boolean reconnect) {}

  @Override
  public void close() {}
}
