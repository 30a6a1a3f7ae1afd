package io.chainfs.metadata.server;

import com.google.protobuf.MessageLite;
import io.chainfs.config.Settings;
import io.chainfs.metadata.log.MemberAddresses;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.metadata.log.member.TestGroup;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.RpcMethod;
import io.chainfs.protocol.message.CallId;
import io.chainfs.protocol.message.CreateDirectoriesRequest;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.LoopbackFixture;
import io.chainfs.transport.rpc.MetadataChannel;
import io.chainfs.transport.rpc.RpcClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The settings of a group of servers, and a blocking client for it. */
final class ServerFixture implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final List<String> addresses;
  private final LoopbackFixture loopback = new LoopbackFixture("auto");
  private final Network network = loopback.getTransport().createNetwork(Settings.empty());
  private final RpcClient rpcClient = new RpcClient(network);
  private final MetadataChannel channel;

  ServerFixture(Path directory, int memberCount) {
    this.directory = directory;
    addresses = Stream.generate(MemberAddresses::findFreeAddress).limit(memberCount).toList();
    channel = new MetadataChannel(network.getEventLoop(), new RpcClient(network), addresses);
  }

  List<String> getAddresses() {
    return addresses;
  }

  Path getDirectory(int memberIndex) {
    return directory.resolve("metadata-" + memberIndex);
  }

  Settings getSettings(int memberIndex) {
    return Settings.of(
        Map.of(
            "cluster.id", "test-cluster",
            "listen.address", addresses.get(memberIndex),
            "metadata.addresses", String.join(",", addresses),
            "metadata.directory", getDirectory(memberIndex).toString()));
  }

  Network createNetwork(Settings settings) {
    return loopback.getTransport().createNetwork(settings);
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callMember(
      int memberIndex, RpcMethod<Q, R> method, Q request) {
    return Tasks.startCall(
        network.getEventLoop(),
        () -> rpcClient.call(addresses.get(memberIndex), method, request, CALL_TIMEOUT));
  }

  <Q extends MessageLite, R extends MessageLite> R callLeader(RpcMethod<Q, R> method, Q request)
      throws IOException {
    return Tasks.await(
        Tasks.startCall(network.getEventLoop(), () -> channel.call(method, request, CALL_TIMEOUT)));
  }

  <Q extends MessageLite, R extends MessageLite> R mutate(
      RpcMethod<Q, R> method, Function<CallId, Q> request) throws IOException {
    return Tasks.await(
        Tasks.startCall(
            network.getEventLoop(), () -> channel.mutate(method, request, CALL_TIMEOUT)));
  }

  void createDirectory(String path) throws IOException {
    mutate(
        NamespaceMethods.CREATE_DIRECTORIES,
        call -> CreateDirectoriesRequest.newBuilder().setCall(call).setPath(path).build());
  }

  List<String> listRoot() throws IOException {
    return callLeader(
            NamespaceMethods.LIST_DIRECTORY, ListDirectoryRequest.newBuilder().setPath("/").build())
        .getEntriesList()
        .stream()
        .map(entry -> "/" + entry.getPath())
        .toList();
  }

  MemberStatus getStatus(int memberIndex) throws IOException {
    return Tasks.await(
        callMember(memberIndex, GroupMethods.GET_MEMBER_STATUS, Empty.getDefaultInstance()));
  }

  /** Waits until all members vote and name the same leader, and returns the leader's index. */
  int awaitLeader() {
    Set<Integer> leaderIndexes = new HashSet<>();
    TestGroup.awaitCondition()
        .ignoreException(ChainFsException.class)
        .until(
            () -> {
              leaderIndexes.clear();
              for (int index = 0; index < addresses.size(); index++) {
                MemberStatus status = getStatus(index);
                leaderIndexes.add(
                    status.getVoting() ? addresses.indexOf(status.getLeaderAddress()) : -1);
              }
              return leaderIndexes.size() == 1 && !leaderIndexes.contains(-1);
            });
    return leaderIndexes.iterator().next();
  }

  @Override
  public void close() {
    loopback.close();
  }
}
