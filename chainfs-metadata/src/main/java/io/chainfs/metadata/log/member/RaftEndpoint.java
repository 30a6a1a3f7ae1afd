package io.chainfs.metadata.log.member;

import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.peer.RaftMethods;
import io.chainfs.metadata.log.ratis.PeerRequestHandler;
import io.chainfs.metadata.log.ratis.RaftNode;
import io.chainfs.metadata.log.ratis.RatisLog;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.metadata.message.RaftMessage;
import io.chainfs.metadata.message.RaftTerm;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.rpc.RpcServer;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Raft port, on an event loop that the metadata service cannot occupy. */
public final class RaftEndpoint {
  private static final Logger LOG = LoggerFactory.getLogger(RaftEndpoint.class);
  private static final int MAX_QUEUED_REQUESTS = 16;

  private interface RatisHandler {
    RaftMessage handle(PeerRequestHandler handler, RaftMessage request) throws IOException;
  }

  private final EventLoop loop;
  private final RpcServer rpcServer;
  private final RatisLog log;
  private final AtomicReference<String> lastRefusedId = new AtomicReference<>("");

  /** Confined to {@link #loop}. */
  private long partialRequestCount;

  /**
   * Handles one request at a time. Ratis would acknowledge a retransmitted entry while the sync of
   * the original is still running.
   */
  private final ExecutorService worker = Tasks.createWorker("raft-request", MAX_QUEUED_REQUESTS);

  RaftEndpoint(
      EventLoop loop,
      RatisLog log,
      MembershipChanges membershipChanges,
      Supplier<String> clusterUuid,
      RpcServer.Handler<GroupPeer, PeerState> peerStateHandler,
      RpcServer.Handler<Authority, Empty> historyHandler) {
    this.loop = loop;
    this.log = log;
    rpcServer = new RpcServer(loop);
    rpcServer.setClusterUuid(clusterUuid);
    registerRatisMethod(RaftMethods.REQUEST_VOTE, PeerRequestHandler::requestVote);
    registerRatisMethod(RaftMethods.APPEND_ENTRIES, PeerRequestHandler::appendEntries);
    rpcServer.register(
        RaftMethods.INSTALL_SNAPSHOT,
        (peer, chunk) ->
            submitRequest(
                () ->
                    getRecipient(chunk.getRecipientId())
                        .getRequestHandler()
                        .receiveSnapshotChunk(chunk)));
    registerRatisMethod(RaftMethods.START_ELECTION, PeerRequestHandler::startElection);
    rpcServer.register(RaftMethods.GET_PEER_STATE, peerStateHandler);
    rpcServer.register(RaftMethods.CHECK_HISTORY, historyHandler);
    rpcServer.register(
        RaftMethods.GET_TERM,
        (peer, query) ->
            CompletableFuture.completedFuture(
                RaftTerm.newBuilder()
                    .setTerm(getRecipient(query.getRecipientId()).getWitnessedTerm())
                    .setDigest(log.getDigests().findDigest(query.getDigestIndex()))
                    .setPartialRequestCount(partialRequestCount)
                    .build()));
    rpcServer.register(
        RaftMethods.REJOIN_GROUP,
        (peer, joiner) -> Tasks.completeOn(loop, membershipChanges.readmitMember(joiner)));
  }

  ConnectionHandler accept(Connection connection) {
    return new ProgressHandler(rpcServer.accept(connection));
  }

  void close() {
    worker.shutdown();
  }

  private void registerRatisMethod(
      RpcMethod<RaftMessage, RaftMessage> method, RatisHandler handler) {
    rpcServer.register(
        method,
        (peer, request) ->
            submitRequest(
                () ->
                    handler.handle(
                        getRecipient(request.getRecipientId()).getRequestHandler(), request)));
  }

  private <R> CompletableFuture<R> submitRequest(Callable<R> task) {
    return Tasks.completeOn(loop, Tasks.submit(worker, task));
  }

  /** Ratis does not check the recipient, so a new member would answer for its predecessor. */
  private RaftNode getRecipient(String memberId) throws ChainFsException {
    RaftNode node = log.getNode();
    if (node == null || !node.getIdentity().memberId().equals(memberId)) {
      if (node != null && !memberId.equals(lastRefusedId.getAndSet(memberId))) {
        LOG.warn(
            "Requests for memberId={} reach memberId={}: the sender's name service is outdated, or that member was replaced",
            memberId,
            node.getIdentity().memberId());
      }
      throw new ChainFsException(
          ErrorCode.UNAVAILABLE, "memberId=" + memberId + " is not running at this address");
    }
    return node;
  }

  /**
   * Reports the progress of a request that takes long to arrive. Only a leader's are that large.
   */
  private final class ProgressHandler implements ConnectionHandler {
    private final ConnectionHandler handler;

    /** Any frame can arrive in two reads, so its first part does not count. */
    private boolean frameStarted;

    ProgressHandler(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      frameStarted = false;
      handler.onFrame(frame);
    }

    @Override
    public void onPartialFrame() {
      RaftNode node = log.getNode();
      if (frameStarted && node != null) {
        partialRequestCount++;
        node.getRequestHandler().recordPartialRequest();
      }
      frameStarted = true;
    }

    @Override
    public void onClosed(ChainFsException cause) {
      handler.onClosed(cause);
    }
  }
}
