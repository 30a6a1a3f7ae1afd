package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.VersionRange;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class VersionNegotiationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2|2|2|3|2 2",
        "2|3|2|2|2 2",
        "2|4|2|3|3 3",
        "2|3|3|4|3 3",
        "3|4|2|2|the client has wireVersion=3..4, but the server has wireVersion=2",
        "2|2|3|4|the client has wireVersion=2, but the server has wireVersion=3..4"
      })
  void peersUseTheirHighestCommonVersion(
      int clientMin, int clientMax, int serverMin, int serverMax, String expected)
      throws Exception {
    try (LoopbackFixture fixture = new LoopbackFixture("auto")) {
      String address = LoopbackFixture.reserveAddress(1);
      createNetwork(fixture, new VersionRange(serverMin, serverMax))
          .listen(
              address,
              connection -> {
                connection
                    .appendFrame(2)
                    .writeByte(FrameType.RESPONSE)
                    .writeByte(connection.getWireVersion());
                return new VersionRecorder();
              });
      Network client = createNetwork(fixture, new VersionRange(clientMin, clientMax));
      VersionRecorder recorder = new VersionRecorder();
      client
          .getEventLoop()
          .execute(
              () ->
                  recorder.connection =
                      client.connect(address, TrafficClass.LOW_LATENCY, recorder));
      assertThat(recorder.outcome.get()).isEqualTo(expected);
    }
  }

  private static Network createNetwork(LoopbackFixture fixture, VersionRange versions) {
    NettyTransport transport = fixture.getTransport();
    NettyEventLoop loop = (NettyEventLoop) transport.createNetwork(Settings.empty()).getEventLoop();
    return new NettyNetwork(transport, loop, Settings.empty(), versions);
  }

  private static final class VersionRecorder implements ConnectionHandler {
    final CompletableFuture<String> outcome = new CompletableFuture<>();
    Connection connection;

    @Override
    public void onFrame(ByteBuf frame) {
      outcome.complete(connection.getWireVersion() + " " + frame.skipBytes(1).readByte());
    }

    @Override
    public void onClosed(ChainFsException cause) {
      outcome.complete(cause.getMessage());
    }
  }
}
