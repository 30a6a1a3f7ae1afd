package io.chainfs.metadata.log.ratis;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.directory.CopyMarker;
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

/** Sends the requests of Ratis over ChainFS RPC. {@link PeerRequestHandler} receives them. */
final class RaftTransport implements ServerFactory, RaftServerRpc {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Only an upper bound: {@link FollowerAppender} ends a transfer that makes no progress. */
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);

  /** {@code fromCopy} tells that the voter may have lost entries that it had acknowledged. */
  record VoteReply(RequestVoteReplyProto vote, boolean fromCopy) {}

  private final PeerClient peerClient;
  private final VoteGate gate;
  private final CopyMarker copyMarker;
  private final Consumer<IOException> corruptionHandler;
  private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();
  private final Map<RaftPeerId, FollowerAppender> appenders = new ConcurrentHashMap<>();
  private @Nullable OldMajorityBarrier barrier;

  RaftTransport(
      PeerClient peerClient,
      VoteGate gate,
      CopyMarker copyMarker,
      Consumer<IOException> corruptionHandler) {
    this.peerClient = peerClient;
    this.gate = gate;
    this.copyMarker = copyMarker;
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
    throw new IOException("votes are requested by ElectionRunner, not by Ratis");
  }

  /** Fails without a call if the member's gate refuses its own candidacy. */
  CompletableFuture<VoteReply> sendVoteRequest(RequestVoteRequestProto request) {
    return Tasks.startCall(
            Runnable::run,
            () -> {
              gate.checkCandidate(request);
              return send(
                  RaftMethods.REQUEST_VOTE, request.getServerRequest(), request.toByteArray());
            })
        .thenCompose(
            reply ->
                Tasks.submit(
                    Runnable::run,
                    () ->
                        new VoteReply(
                            RequestVoteReplyProto.parseFrom(reply.getPayload().toByteArray()),
                            reply.getFromCopy())));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        Tasks.await(sendEntries(request)).getPayload().toByteArray());
  }

  CompletableFuture<RaftMessage> sendEntries(AppendEntriesRequestProto request) {
    return send(RaftMethods.APPEND_ENTRIES, request.getServerRequest(), request.toByteArray());
  }

  /** Returns a client for large requests, behind which no probe or vote request may queue. */
  PeerClient createTransferClient() {
    return peerClient.createSeparateClient();
  }

  CompletableFuture<RaftMessage> transferEntries(
      PeerClient transferClient, AppendEntriesRequestProto request) {
    RaftMessage message = createMessage(request.getServerRequest(), request.toByteArray());
    return callUnlessStalled(
        transferClient,
        message.getRecipientId(),
        RaftMethods.APPEND_ENTRIES,
        message,
        TRANSFER_TIMEOUT);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    throw new IOException("snapshots are transferred by FollowerAppender, not by Ratis");
  }

  CompletableFuture<SnapshotChunkReply> sendSnapshotChunk(
      PeerClient transferClient, SnapshotChunk chunk) {
    return callUnlessStalled(
        transferClient,
        chunk.getRecipientId(),
        RaftMethods.INSTALL_SNAPSHOT,
        chunk,
        TRANSFER_TIMEOUT);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        Tasks.await(
                send(RaftMethods.START_ELECTION, request.getServerRequest(), request.toByteArray()))
            .getPayload()
            .toByteArray());
  }

  CompletableFuture<RaftTerm> queryTerm(RaftPeerId peerId) {
    TermQuery query = TermQuery.newBuilder().setRecipientId(peerId.toString()).build();
    return peerClient.callMember(getAddress(peerId), RaftMethods.GET_TERM, query, REQUEST_TIMEOUT);
  }

  private CompletableFuture<RaftMessage> send(
      RpcMethod<RaftMessage, RaftMessage> method, RaftRpcRequestProto header, byte[] payload) {
    RaftMessage message = createMessage(header, payload);
    return callUnlessStalled(
        peerClient, message.getRecipientId(), method, message, REQUEST_TIMEOUT);
  }

  private RaftMessage createMessage(RaftRpcRequestProto header, byte[] payload) {
    return RaftMessage.newBuilder()
        .setRecipientId(RaftPeerId.valueOf(header.getReplyId()).toString())
        .setPayload(UnsafeByteOperations.unsafeWrap(payload))
        .setFromCopy(copyMarker.isCopy())
        .build();
  }

  /** Without its heartbeats and vote requests, the peers of a stalled member elect another. */
  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callUnlessStalled(
      PeerClient client, String recipientId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return gate.isStalled()
        ? CompletableFuture.failedFuture(
            new ChainFsException(
                ErrorCode.UNAVAILABLE,
                "this member has stalled; check the disks of metadata.directory and of its log files"))
        : client.callMember(getAddress(RaftPeerId.valueOf(recipientId)), method, request, timeout);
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
