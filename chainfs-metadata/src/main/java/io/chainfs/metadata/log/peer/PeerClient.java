package io.chainfs.metadata.log.peer;

import com.google.protobuf.MessageLite;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.message.GroupPeer;
import io.chainfs.metadata.message.PeerState;
import io.chainfs.metadata.message.TermQuery;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.StorageMethods;
import io.chainfs.protocol.message.Authority;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Thread-safe calls to other members and to storage nodes, through the Raft event loop. */
public final class PeerClient {
  private static final Logger LOG = LoggerFactory.getLogger(PeerClient.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Set<ErrorCode> NO_ANSWER = Set.of(ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT);

  private final Network network;
  private final EventLoop loop;
  private final RpcClient rpcClient;

  public PeerClient(Network network) {
    this.network = network;
    loop = network.getEventLoop();
    rpcClient = new RpcClient(network);
  }

  /** Returns a client that shares no connection with this one. */
  public PeerClient createSeparateClient() {
    return new PeerClient(network);
  }

  /** Closes the connections, and fails the pending and later calls. Does not block. */
  public void close() {
    Tasks.submit(
        loop,
        () -> {
          rpcClient.close();
          return true;
        });
  }

  /**
   * Returns whether {@code member} answers on a new connection. Its client port does not know the
   * method, and refuses it without involving the service's event loop.
   */
  public CompletableFuture<Boolean> probePort(
      GroupPeer member, boolean clientPort, Duration timeout) {
    PeerClient client = createSeparateClient();
    TermQuery query = TermQuery.newBuilder().setRecipientId(member.getMemberId()).build();
    return Tasks.startCall(
            loop,
            () ->
                client.rpcClient.call(
                    clientPort
                        ? member.getAddress()
                        : GroupPeers.toRaftAddress(member.getAddress()),
                    RaftMethods.GET_TERM,
                    query,
                    timeout))
        .handle(
            (answer, error) -> {
              client.close();
              return error == null || !NO_ANSWER.contains(ChainFsException.from(error).getCode());
            });
  }

  /** Calls the Raft port of the member whose client RPC address is {@code address}. */
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callMember(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return Tasks.startCall(
        loop, () -> rpcClient.call(GroupPeers.toRaftAddress(address), method, request, timeout));
  }

  public CompletableFuture<PeerState> queryPeer(String address) {
    return callMember(
        address, RaftMethods.GET_PEER_STATE, GroupPeer.getDefaultInstance(), QUERY_TIMEOUT);
  }

  /** Makes {@code own} known to voters that have missed the change which added it. */
  public CompletableFuture<?> announceMember(GroupPeer own, List<GroupPeer> voters) {
    return CompletableFuture.allOf(
        voters.stream()
            .filter(voter -> !voter.getAddress().equals(own.getAddress()))
            .map(
                voter ->
                    callMember(voter.getAddress(), RaftMethods.GET_PEER_STATE, own, QUERY_TIMEOUT))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Blocks, and returns the states of the members that answer. */
  public List<PeerState> queryPeers(Collection<String> addresses) throws IOException {
    return collectAnswers(addresses.stream().map(this::queryPeer).toList());
  }

  /** Blocks, and returns the histories that the answering storage nodes have witnessed. */
  public List<Authority> queryStorageNodes(Collection<String> addresses) throws IOException {
    return collectAnswers(addresses.stream().map(this::queryStorageNode).toList());
  }

  /** Blocks, and returns whether the member confirms the witnessed entries that it has passed. */
  public boolean confirmHistories(PeerState member, List<Authority> histories) throws IOException {
    try {
      for (Authority history : histories) {
        if (history.getLogIndex() <= member.getCommittedIndex()) {
          Tasks.await(
              callMember(member.getAddress(), RaftMethods.CHECK_HISTORY, history, QUERY_TIMEOUT));
        }
      }
      return true;
    } catch (ChainFsException e) {
      // A member of 0.3.0 lacks the method. Waiting for it would keep LevelMigration from naming
      // it.
      return e.getCode() == ErrorCode.UNSUPPORTED_VERSION;
    }
  }

  private CompletableFuture<Authority> queryStorageNode(String address) {
    return Tasks.startCall(
        loop,
        () ->
            rpcClient.call(
                address,
                StorageMethods.GET_WITNESSED_HISTORY,
                Empty.getDefaultInstance(),
                QUERY_TIMEOUT));
  }

  private static <R> List<R> collectAnswers(List<CompletableFuture<R>> calls) throws IOException {
    List<R> answers = new ArrayList<>();
    for (CompletableFuture<R> call : calls) {
      try {
        answers.add(Tasks.await(call));
      } catch (ChainFsException e) {
        LOG.debug("Query failed: {}", e.getMessage());
      }
    }
    return answers;
  }
}
