package io.chainfs.bench.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.bench.support.Tasks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test has a connection from storage-1 through the proxy to storage-0. */
class ProxyNetworkTest {
  private static final Partition REPLIES_BLOCKED =
      new Partition("storage-0", Set.of("storage-1"), /* outbound= */ true, /* inbound= */ false);
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private final ProxyNetwork network = new ProxyNetwork();
  private final Socket caller = new Socket();
  private Socket callee;

  @BeforeEach
  void connectThroughProxy() throws IOException {
    Map<String, String> settings = network.startProxies(2, 1);
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(parseAddress(settings.get("storage-0:listen.address")));
      caller.connect(parseAddress(settings.get("storage-0:advertised.address")));
      callee = listener.accept();
    }
    caller.setSoTimeout(READ_TIMEOUT_MILLIS);
    callee.setSoTimeout(READ_TIMEOUT_MILLIS);
    byte[] name = settings.get("storage-1:security.user").getBytes(UTF_8);
    byte[] frame =
        ByteBuffer.allocate(Integer.BYTES + name.length).putInt(name.length).put(name).array();
    caller.getOutputStream().write(frame);
    assertThat(callee.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
  }

  @AfterEach
  void closeSockets() throws IOException {
    Tasks.closeAll(List.of(caller, callee, network));
  }

  @Test
  void delayAppliesToBytesAndPreservesTheirOrder() throws IOException {
    Duration delay = Duration.ofMillis(100);
    network.setDelay("storage-0", delay);
    long startNanos = System.nanoTime();
    callee.getOutputStream().write(1);
    callee.getOutputStream().write(2);
    callee.close();

    assertThat(caller.getInputStream().read()).isEqualTo(1);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);
    assertThat(caller.getInputStream().readAllBytes()).containsExactly(2);
  }

  @Test
  void oneWayPartitionDelaysBytesAndCloseInOneDirection() throws IOException {
    network.addPartition(REPLIES_BLOCKED);
    caller.getOutputStream().write(1);
    assertThat(callee.getInputStream().read()).isEqualTo(1);
    callee.getOutputStream().write(2);
    callee.close();
    caller.setSoTimeout(200);
    assertThatThrownBy(caller.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

    network.removePartition(REPLIES_BLOCKED, /* resetConnections= */ false);
    caller.setSoTimeout(READ_TIMEOUT_MILLIS);
    assertThat(caller.getInputStream().readAllBytes()).containsExactly(2);
  }

  @Test
  void resetDiscardsDelayedBytes() throws IOException {
    network.addPartition(REPLIES_BLOCKED);
    callee.getOutputStream().write(2);
    network.removePartition(REPLIES_BLOCKED, /* resetConnections= */ true);
    assertThat(caller.getInputStream().readAllBytes()).isEmpty();
  }

  @Test
  void partitionLeavesOtherPeersConnected() throws IOException {
    network.addPartition(new Partition("storage-0", Set.of(Partition.CLIENTS), true, true));
    callee.getOutputStream().write(2);
    assertThat(caller.getInputStream().read()).isEqualTo(2);
  }

  private static InetSocketAddress parseAddress(String address) {
    URI uri = URI.create("//" + address);
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }
}
