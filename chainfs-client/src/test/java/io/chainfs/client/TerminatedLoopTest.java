package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.client.internal.read.ReadResources;
import io.chainfs.client.internal.write.WriteResources;
import io.chainfs.config.Settings;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.OpenWriterResponse;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.chainfs.transport.netty.PortReservations;
import io.chainfs.transport.rpc.ClusterLocator;
import io.chainfs.transport.rpc.PinnedNetwork;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client's loop ends while a stream waits for a block that the server never allocates. */
@Timeout(60)
class TerminatedLoopTest {
  private static final Duration CALL_TIMEOUT = Duration.ofHours(1);
  private static final int BUFFER_BYTES = 1 << 20;

  private final NettyTransport serverTransport = NettyTransport.create("server", 1, error -> {});
  private final NettyTransport clientTransport = NettyTransport.create("client", 1, error -> {});
  private final PortReservations ports = new PortReservations();
  private final Network network = clientTransport.createNetwork(Settings.empty());
  private final CompletableFuture<Void> allocationRequested = new CompletableFuture<>();

  @AfterEach
  void closeTransports() throws IOException {
    clientTransport.close();
    serverTransport.close();
    ports.close();
  }

  @Test
  void pendingCallsFail() throws Exception {
    ChainFsOutputStream output = createStream(Settings.empty());
    output.write(1);
    FutureTask<Void> flush =
        new FutureTask<>(
            () -> {
              output.flush();
              return null;
            });
    new Thread(flush).start();
    allocationRequested.get();
    List<Future<?>> calls =
        List.of(
            flush,
            output.flushAsync(),
            output.closeAsync(),
            LoopCalls.submit(network.getEventLoop(), CALL_TIMEOUT, CompletableFuture::new));

    clientTransport.close();

    calls.forEach(call -> assertTerminated(call::get));
  }

  @Test
  void laterCallsThrowCheckedExceptions() throws Exception {
    ChainFsOutputStream output = createStream(Settings.empty());
    output.write(1);

    clientTransport.close();

    assertTerminated(output::flush).isInstanceOf(IOException.class);
    assertTerminated(output::close).isInstanceOf(IOException.class);
    assertTerminated(
            () -> LoopCalls.call(network.getEventLoop(), CALL_TIMEOUT, CompletableFuture::new))
        .isInstanceOf(IOException.class);
  }

  @Test
  void flushEndsIfTheLoopMissesTheWriteTimeout() throws Exception {
    ChainFsOutputStream output = createStream(Settings.of(Map.of("client.write.timeout", "1s")));
    CompletableFuture<Void> released = new CompletableFuture<>();
    network.getEventLoop().execute(released::join);
    try {
      output.write(1);

      assertThatThrownBy(output::flush).hasMessageContaining("missed client.write.timeout");
    } finally {
      released.complete(null);
    }
  }

  private static AbstractThrowableAssert<?, ?> assertTerminated(ThrowingCallable call) {
    return assertThatThrownBy(call).hasMessageContaining("event loop has terminated");
  }

  private ChainFsOutputStream createStream(Settings settings) throws Exception {
    AsyncClient client =
        new AsyncClient(
            new PinnedNetwork(network, ClusterLocator.of(List.of(startServer()))),
            settings,
            WriteResources.createForOneLoop(network, BUFFER_BYTES),
            new ReadResources(new Semaphore(BUFFER_BYTES), unused -> List.of(network)));
    return new ChainFsOutputStream(
        LoopCalls.call(
            network.getEventLoop(),
            CALL_TIMEOUT,
            () -> client.create("/log", CreateOptions.DEFAULT)));
  }

  private String startServer() throws Exception {
    Network serverNetwork = serverTransport.createNetwork(Settings.empty());
    RpcServer server = new RpcServer(serverNetwork.getEventLoop());
    server.register(
        GroupMethods.GET_MEMBER_STATUS,
        (peer, request) ->
            CompletableFuture.completedFuture(
                MemberStatus.newBuilder().setClusterUuid("test").build()));
    server.setClusterUuid(() -> "test");
    OpenWriterResponse.Builder file =
        OpenWriterResponse.newBuilder().setLeaseTimeoutMillis(600_000);
    file.getFileBuilder().setBlockSize(BUFFER_BYTES);
    server.register(
        NamespaceMethods.CREATE,
        (peer, request) -> CompletableFuture.completedFuture(file.build()));
    server.register(
        NamespaceMethods.ALLOCATE_PIPELINE,
        (peer, request) -> {
          allocationRequested.complete(null);
          return new CompletableFuture<>();
        });
    String address = PortReservations.HOST + ":" + ports.reservePorts(1);
    FutureTask<Network.Listener> listener =
        new FutureTask<>(() -> serverNetwork.listen(address, server::accept));
    serverNetwork.getEventLoop().execute(listener);
    listener.get();
    return address;
  }
}
