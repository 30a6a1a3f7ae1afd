package io.chainfs.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An outgoing connection with blocking methods. It retains frames until the test takes them. */
final class RecordingPeer implements ConnectionHandler {
  private final Network network;
  private final BlockingQueue<ByteBuf> frames = new LinkedBlockingQueue<>();
  private final CompletableFuture<ChainFsException> closure = new CompletableFuture<>();
  private final Connection connection;

  RecordingPeer(Network network, String address, TrafficClass trafficClass) {
    this.network = network;
    this.connection =
        LoopbackFixture.callOnLoop(network, () -> network.connect(address, trafficClass, this));
  }

  void sendFrame(byte[] frame) {
    network.getEventLoop().execute(() -> connection.appendFrame(frame.length).writeBytes(frame));
  }

  byte[] takeFrame() throws InterruptedException {
    ByteBuf frame = frames.poll(20, TimeUnit.SECONDS);
    assertThat(frame).as("next frame; closure=%s", closure.getNow(null)).isNotNull();
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  void verifyEcho() throws InterruptedException {
    sendFrame(new byte[] {FrameType.PING, 7});
    assertThat(takeFrame()).containsExactly(FrameType.PING, 7);
  }

  long getQueuedBytes() {
    return LoopbackFixture.callOnLoop(network, connection::getQueuedBytes);
  }

  void close() {
    LoopbackFixture.runOnLoop(network, connection::close);
  }

  ChainFsException awaitClosure() throws Exception {
    return closure.get(20, TimeUnit.SECONDS);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    assertThat(network.getEventLoop().inEventLoop()).isTrue();
    assertThat(closure).isNotDone();
    frames.add(frame.retainedSlice());
  }

  @Override
  public void onClosed(ChainFsException cause) {
    assertThat(network.getEventLoop().inEventLoop()).isTrue();
    assertThat(closure.complete(cause)).as("first call of onClosed").isTrue();
  }
}
