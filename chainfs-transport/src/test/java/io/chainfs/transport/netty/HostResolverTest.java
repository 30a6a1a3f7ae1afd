package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ReplicaLocation;
import io.chainfs.transport.Network;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Connects to loopback servers through a name service whose lookups the test runs. */
@ParameterizedClass
@ValueSource(strings = {"auto", "nio"})
class HostResolverTest {
  private final BlockingQueue<Runnable> pendingLookups = new LinkedBlockingQueue<>();
  private final AtomicLong nowNanos = new AtomicLong();
  private final HostResolver resolver =
      new HostResolver(this::resolveHost, pendingLookups::add, nowNanos::get);
  private final LoopbackFixture fixture;
  private final InetSocketAddress server;
  private final InetSocketAddress unbound = Addresses.parse(LoopbackFixture.findFreeAddress());
  private final String address;

  /** Empty during an outage of the name service. */
  private List<InetSocketAddress> records = List.of();

  HostResolverTest(String backend) throws Exception {
    fixture = new LoopbackFixture(backend);
    server = startServer();
    address = "node.test:" + server.getPort();
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void laterAddressIsUsedIfTheFirstIsDown() throws Exception {
    CompletableFuture<Channel> connection = startConnection();
    finishLookup(unbound, server, unbound);

    assertThat(connection.get().remoteAddress()).isEqualTo(server);
  }

  @Test
  void unknownHostFailsTheConnection() throws Exception {
    CompletableFuture<Channel> connection = startConnection();
    finishLookup();

    assertThatThrownBy(connection::get).hasMessageContaining("unknown host");
  }

  @Test
  void knownHostIsReachedWhileLookupsHangOrFail() throws Exception {
    resolver.refreshHost(address);
    finishLookup(server);

    for (int round = 0; round < 3; round++) {
      nowNanos.addAndGet(Duration.ofHours(1).toNanos());
      Channel channel = startConnection().get();
      assertThat(startConnection().get().remoteAddress()).isEqualTo(server);
      assertThat(pendingLookups).hasSize(1);
      finishLookup();
      assertThat(startConnection().get().remoteAddress()).isEqualTo(server);
      assertThat(channel.isOpen()).isTrue();
    }
  }

  @Test
  void retryOfAFailedConnectionHasTheNewAddress() throws Exception {
    resolver.refreshHost(address);
    finishLookup(unbound);
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());

    assertThatThrownBy(startConnection()::get).hasMessageContaining("refused");
    finishLookup(server);

    assertThat(startConnection().get().remoteAddress()).isEqualTo(server);
  }

  @Test
  void connectionToAnOutdatedAddressIsClosed() throws Exception {
    resolver.refreshHost(address);
    finishLookup(server);
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    Channel channel = startConnection().get();

    finishLookup(startServer());

    assertThat(channel.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void openConnectionSurvivesAnOutageAndClosesAfterALateUpdate() throws Exception {
    CompletableFuture<Channel> connection = startConnection();
    finishLookup(server);
    Channel channel = connection.get();

    awaitRepeatedLookup();
    finishLookup();
    awaitRepeatedLookup();
    finishLookup(unbound, server);
    awaitRepeatedLookup();
    assertThat(channel.isOpen()).isTrue();
    InetSocketAddress movedServer = startServer();
    finishLookup(movedServer);

    assertThat(channel.closeFuture().await(30, TimeUnit.SECONDS)).isTrue();
    assertThat(startConnection().get().remoteAddress()).isEqualTo(movedServer);
  }

  @Test
  void onlyTheFirstConnectionsToAHintAreDelayed() throws Exception {
    recordHint("127.0.0.1");
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());

    assertThat(resolver.resolveAddress(address).hintDelay()).hasMillis(20);
    nowNanos.addAndGet(Duration.ofMillis(15).toNanos());
    assertThat(resolver.resolveAddress(address).hintDelay()).hasMillis(5);
    nowNanos.addAndGet(Duration.ofMillis(15).toNanos());
    assertThat(resolver.resolveAddress(address).hintDelay()).isZero();
    recordHint("127.0.0.2");
    assertThat(resolver.resolveAddress(address).hintDelay()).hasMillis(20);
  }

  @Test
  void knownAddressIsNotDelayedByAHint() throws Exception {
    resolver.refreshHost(address);
    finishLookup(server);
    recordHint("127.0.0.2");
    recordHint("127.0.0.1");
    resolver.recordHint(
        ReplicaLocation.newBuilder().setAddress("127.0.0.1:1").setIpAddress("127.0.0.2").build());

    assertThat(resolver.resolveAddress(address).hintDelay()).isZero();
    assertThat(resolver.resolveAddress("127.0.0.1:1").hintDelay()).isZero();
  }

  @Test
  void hostThatWasNeverResolvedIsReachedByItsHint() throws Exception {
    recordHint("127.0.0.1");

    assertThat(startConnection().get().remoteAddress()).isEqualTo(server);
    finishLookup();
    assertThat(startConnection().get().remoteAddress()).isEqualTo(server);
  }

  @Test
  void onlyAChangedHintReplacesTheResultOfALookup() {
    resolver.refreshHost(address);
    finishLookup(server);

    recordHint("127.0.0.2");
    recordHint("127.0.0.2");
    assertThat(resolver.findIpAddress(address)).isEqualTo("127.0.0.1");
    recordHint("127.0.0.3");
    assertThat(resolver.findIpAddress(address)).isEqualTo("127.0.0.3");
    recordHint("no address");
    assertThat(resolver.findIpAddress(address)).isEqualTo("127.0.0.3");
  }

  @Test
  void queryRefreshesOnlyAnOldResult() {
    assertThat(resolver.findIpAddress(address)).isEmpty();
    finishLookup(server);

    nowNanos.addAndGet(Duration.ofSeconds(29).toNanos());
    resolver.findIpAddress(address);
    assertThat(pendingLookups).isEmpty();
    nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
    assertThat(resolver.findIpAddress(address)).isEqualTo("127.0.0.1");
    assertThat(pendingLookups).hasSize(1);
  }

  @Test
  void literalAndInvalidAddressesStartNoLookup() {
    assertThat(List.of("127.0.0.1:1", "[::1]:1", "no port"))
        .map(resolver::findIpAddress)
        .containsOnly("");
    assertThat(pendingLookups).isEmpty();
  }

  private InetSocketAddress startServer() throws Exception {
    return Addresses.parse(
        fixture.startServer(Settings.empty(), LoopbackFixture::createEchoHandler));
  }

  private CompletableFuture<Channel> startConnection() throws IOException {
    Network network = fixture.getTransport().createNetwork(Settings.empty());
    var connector =
        new SocketConnector(fixture.getTransport(), (NettyEventLoop) network.getEventLoop());
    HostResolver.Resolution resolution = resolver.resolveAddress(address);
    LoopbackFixture.runOnLoop(network, () -> connector.connect(resolution));
    return connector.getResult().orTimeout(30, TimeUnit.SECONDS);
  }

  private void recordHint(String ipAddress) {
    resolver.recordHint(
        ReplicaLocation.newBuilder().setAddress(address).setIpAddress(ipAddress).build());
  }

  private void finishLookup(InetSocketAddress... newRecords) {
    records = List.of(newRecords);
    pendingLookups.remove().run();
  }

  private void awaitRepeatedLookup() throws InterruptedException {
    nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    Runnable lookup = pendingLookups.poll(30, TimeUnit.SECONDS);
    assertThat(lookup).as("repeated lookup").isNotNull();
    pendingLookups.add(lookup);
  }

  private List<InetSocketAddress> resolveHost(InetSocketAddress host) throws ChainFsException {
    if (records.isEmpty()) {
      throw new ChainFsException(ErrorCode.UNAVAILABLE, "unknown host");
    }
    return records;
  }
}
