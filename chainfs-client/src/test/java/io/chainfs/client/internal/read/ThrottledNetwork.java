package io.chainfs.client.internal.read;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Gives outgoing connections equal shares of an inbound bandwidth, one segment at a time. */
final class ThrottledNetwork implements Network {
  private static final int SEGMENT_BYTES = 4096;

  long bytesPerSecond = Long.MAX_VALUE;

  private final Network network;
  private final Queue<Receiver> activeReceivers = new ArrayDeque<>();
  private boolean segmentScheduled;

  private final class Receiver implements ConnectionHandler {
    private final ConnectionHandler handler;
    private final Queue<ByteBuf> frames = new ArrayDeque<>();
    private int receivedBytes;

    Receiver(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      if (frames.isEmpty() && bytesPerSecond == Long.MAX_VALUE) {
        handler.onFrame(frame);
        return;
      }
      if (frames.isEmpty()) {
        activeReceivers.add(this);
      }
      frames.add(frame.retainedSlice());
      scheduleSegment();
    }

    @Override
    public void onClosed(ChainFsException cause) {
      activeReceivers.remove(this);
      frames.forEach(ByteBuf::release);
      handler.onClosed(cause);
    }

    void receiveSegment() {
      receivedBytes += SEGMENT_BYTES;
      if (receivedBytes < frames.element().readableBytes()) {
        handler.onPartialFrame();
      } else {
        receivedBytes = 0;
        try {
          handler.onFrame(frames.element());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        frames.remove().release();
      }
      if (!frames.isEmpty()) {
        activeReceivers.add(this);
      }
    }
  }

  ThrottledNetwork(Network network) {
    this.network = network;
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    return network.connect(address, trafficClass, new Receiver(handler));
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) throws IOException {
    return network.listen(address, acceptors);
  }

  @Override
  public EventLoop getEventLoop() {
    return network.getEventLoop();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  private void scheduleSegment() {
    if (!segmentScheduled && !activeReceivers.isEmpty()) {
      segmentScheduled = true;
      getEventLoop()
          .schedule(
              Duration.ofSeconds(SEGMENT_BYTES).dividedBy(bytesPerSecond), this::deliverSegment);
    }
  }

  private void deliverSegment() {
    segmentScheduled = false;
    if (!activeReceivers.isEmpty()) {
      activeReceivers.remove().receiveSegment();
    }
    scheduleSegment();
  }
}
