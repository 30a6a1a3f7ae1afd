package io.chainfs.metadata.log;

import com.google.protobuf.UnsafeByteOperations;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.PeerState;
import io.chainfs.protocol.message.RaftMessage;
import io.chainfs.protocol.message.RaftTerm;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;

/** Serves the Raft port, on an event loop that the metadata service cannot occupy. */
final class RaftEndpoint {
  private static final int MAX_QUEUED_REQUESTS = 16;

  private interface RatisHandler {
    byte[] handle(RaftNode node, byte[] payload) throws IOException;
  }

  private final EventLoop loop;
  private final RpcServer rpcServer;
  private final RatisLog log;

  /**
   * Handles one request at a time. Ratis would acknowledge a retransmitted entry while the sync of
   * the original is still running.
   */
  private final ExecutorService worker = Tasks.createWorker("raft-request", MAX_QUEUED_REQUESTS);

  RaftEndpoint(
      EventLoop loop,
      RatisLog log,
      MembershipChanges membershipChanges,
      RpcServer.Handler<Empty, PeerState> peerStateHandler) {
    this.loop = loop;
    this.log = log;
    rpcServer = new RpcServer(loop);
    registerRatisMethod(
        RaftMethods.REQUEST_VOTE,
        (node, payload) ->
            node.requestVote(RequestVoteRequestProto.parseFrom(payload)).toByteArray());
    registerRatisMethod(
        RaftMethods.APPEND_ENTRIES,
        (node, payload) ->
            node.appendEntries(AppendEntriesRequestProto.parseFrom(payload)).toByteArray());
    registerRatisMethod(
        RaftMethods.INSTALL_SNAPSHOT,
        (node, payload) ->
            node.installSnapshot(InstallSnapshotRequestProto.parseFrom(payload)).toByteArray());
    registerRatisMethod(
        RaftMethods.START_ELECTION,
        (node, payload) ->
            node.startElection(StartLeaderElectionRequestProto.parseFrom(payload)).toByteArray());
    rpcServer.register(RaftMethods.GET_PEER_STATE, peerStateHandler);
    rpcServer.register(
        RaftMethods.GET_TERM,
        (peer, recipient) ->
            CompletableFuture.completedFuture(
                RaftTerm.newBuilder()
                    .setTerm(getRecipient(recipient.getMemberId()).getWitnessedTerm())
                    .build()));
    rpcServer.register(
        RaftMethods.REJOIN_GROUP,
        (peer, joiner) -> Tasks.completeOn(loop, membershipChanges.readmitMember(joiner)));
  }

  ConnectionHandler accept(Connection connection) {
    return rpcServer.accept(connection);
  }

  void close() {
    worker.shutdown();
  }

  private void registerRatisMethod(
      RpcMethod<RaftMessage, RaftMessage> method, RatisHandler handler) {
    rpcServer.register(
        method,
        (peer, request) ->
            Tasks.completeOn(loop, Tasks.submit(worker, () -> handleRequest(handler, request))));
  }

  private RaftMessage handleRequest(RatisHandler handler, RaftMessage request) throws IOException {
    RaftNode node = getRecipient(request.getRecipientId());
    try {
      byte[] reply = handler.handle(node, request.getPayload().toByteArray());
      return RaftMessage.newBuilder().setPayload(UnsafeByteOperations.unsafeWrap(reply)).build();
    } catch (ServerNotReadyException e) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "the member is stopping", e);
    }
  }

  /** Ratis does not check the recipient, so a new member would answer for its predecessor. */
  private RaftNode getRecipient(String memberId) throws ChainFsException {
    RaftNode node = log.getNode();
    if (node == null || !node.getIdentity().memberId().equals(memberId)) {
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "memberId=" + memberId + " is not running at this address");
    }
    return node;
  }
}
