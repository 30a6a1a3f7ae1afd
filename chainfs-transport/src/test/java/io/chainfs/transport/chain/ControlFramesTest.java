package io.chainfs.transport.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.message.OpenStream;
import io.chainfs.transport.Connection;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ControlFramesTest {
  @Test
  void everyFlippedBitAndTruncationIsRefused() throws IOException {
    OpenStream message = OpenStream.newBuilder().setStartLength(700).setMemberIndex(1).build();
    byte[] frame = encodeFrame(message);
    assertThat(parseFrame(frame)).isEqualTo(message);

    for (int bitIndex = 0; bitIndex < frame.length * Byte.SIZE; bitIndex++) {
      byte[] corrupt = frame.clone();
      corrupt[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      assertThatThrownBy(() -> parseFrame(corrupt)).isInstanceOf(IOException.class);
    }
    for (int length = 1; length < frame.length; length++) {
      byte[] truncated = Arrays.copyOf(frame, length);
      assertThatThrownBy(() -> parseFrame(truncated)).isInstanceOf(IOException.class);
    }
  }

  private static OpenStream parseFrame(byte[] frame) throws IOException {
    return ControlFrames.parseMessage(Unpooled.wrappedBuffer(frame), OpenStream.parser());
  }

  private static byte[] encodeFrame(OpenStream message) {
    Simulation simulation = new Simulation(1);
    CompletableFuture<SimulatedFrame> sent = new CompletableFuture<>();
    simulation.getNetwork().addInterceptor(sent::complete);
    SimulatedProcess sender = simulation.startProcess("sender");
    Connection connection = sender.connect("absent:1", TrafficClass.LOW_LATENCY, null);
    ControlFrames.sendMessage(connection, FrameType.OPEN_STREAM, message);
    return simulation.await(sent).getBytes();
  }
}
