package io.chainfs.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.BlockLocation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.protocol.ChainFrames;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.transport.netty.Addresses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends invalid input to every member of a chain while a writer uses that chain. */
@Timeout(120)
class MalformedFramesIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  private final String path = "/" + UUID.randomUUID();
  private final ByteArrayOutputStream expectedContent = new ByteArrayOutputStream();
  private final Random random = new Random(1);
  private ChainFsClient client;
  private ChainFsOutputStream output;
  private BlockLocation block;

  @BeforeEach
  void openStream() throws IOException {
    client = ChainFsClient.connect(CLUSTER.getUri());
    output = client.create(path);
    flushRecord();
    block = client.getBlockLocations(path).get(0);
  }

  @AfterEach
  void verifyThatStreamWasUndisturbed() throws IOException {
    try (ChainFsClient reader = client) {
      flushRecord();
      assertThat(reader.getBlockLocations(path).get(0).stamp())
          .as("stamp, which a pipeline recovery raises")
          .isEqualTo(block.stamp());
      output.close();
      try (InputStream input = reader.open(path)) {
        assertThat(input.readAllBytes()).isEqualTo(expectedContent.toByteArray());
      }
    }
  }

  static Stream<Named<byte[]>> listMalformedFrames() {
    int oversizedBytes = ChainFrames.HEADER_BYTES + Limits.MAX_PACKET_PAYLOAD_BYTES;
    return Stream.of(
        describeFrame("empty frame", 0, FrameType.PING, 0),
        describeFrame("negative length", -1, FrameType.PING, 0),
        describeFrame("oversized frame", Limits.MAX_FRAME_BYTES + 1, FrameType.PACKET, 0),
        describeFrame("length overflow", Integer.MAX_VALUE, FrameType.PACKET, 0),
        describeFrame("oversized packet", oversizedBytes + 1, FrameType.PACKET, oversizedBytes),
        describeFrame("truncated packet header", 10, FrameType.PACKET, 9),
        describeFrame("truncated request", 4, FrameType.REQUEST, 3),
        describeFrame("request with a wrong checksum", 41, FrameType.REQUEST, 40),
        describeFrame("corrupt OpenStream", 9, FrameType.OPEN_STREAM, 8),
        describeFrame("ack sent downstream", 22, FrameType.ACK, 21),
        describeFrame("second HELLO", 8, FrameType.HELLO, 7),
        describeFrame("unknown type", 1, 99, 0));
  }

  @ParameterizedTest
  @MethodSource("listMalformedFrames")
  void malformedFrameClosesOnlyItsConnection(byte[] frame) throws IOException {
    forEachMember(
        peer ->
            FramePeer.assertClosedByServer(
                () -> {
                  peer.sendBytes(frame);
                  peer.receiveFrame(FrameType.PONG);
                }));
  }

  @Test
  void packetsFromAnotherConnectionDoNotReachTheStream() throws IOException {
    forEachMember(
        peer -> {
          peer.sendPacket(ChainFrames.SEAL, block.stamp(), output.getLength(), 0);
          peer.sendPacket(ChainFrames.ABORT, block.stamp(), output.getLength(), 0);
          peer.sendFrame(FrameType.PING, new byte[0]);
          peer.receiveFrame(FrameType.PONG);
          peer.sendPacket(ChainFrames.FLUSH, block.stamp(), output.getLength(), 100);
          FramePeer.assertClosedByServer(() -> peer.receiveFrame(FrameType.ACK));
        });
  }

  @Test
  void invalidPipelineIsRefused() throws IOException {
    forEachMember(
        peer -> {
          peer.sendOpenStream(OpenStream.newBuilder().setMemberIndex(7).build());
          assertThat(peer.receiveStreamError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        });
  }

  @Test
  void incompleteFrameBlocksNoOtherConnection() throws IOException {
    forEachMember(
        peer ->
            peer.sendBytes(
                FramePeer.encodeFrame(Limits.MAX_FRAME_BYTES, FrameType.PACKET, new byte[1000])));
  }

  private void forEachMember(IoConsumer<FramePeer> action) throws IOException {
    assertThat(block.addresses()).hasSize(Limits.REPLICA_COUNT);
    for (String member : block.addresses()) {
      InetSocketAddress address = Addresses.parse(member);
      try (FramePeer peer = new FramePeer(new Socket(address.getAddress(), address.getPort()))) {
        action.accept(peer);
        flushRecord();
      }
    }
  }

  private void flushRecord() throws IOException {
    byte[] record = new byte[1000];
    random.nextBytes(record);
    output.write(record);
    output.flush();
    expectedContent.writeBytes(record);
  }

  private static Named<byte[]> describeFrame(String name, int frameBytes, int type, int bodyBytes) {
    return Named.of(name, FramePeer.encodeFrame(frameBytes, type, new byte[bodyBytes]));
  }
}
