package io.chainfs.transport.simulation;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Limits;
import io.chainfs.protocol.Shards;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TrafficClass;
import io.chainfs.transport.simulation.SimulatedPipe.Kind;
import io.chainfs.transport.simulation.SimulatedPipe.Segment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** One end of a simulated TCP connection. */
final class SimulatedConnection implements Connection {
  private static final String REFUSED_REASON = "connection refused";
  private static final long SOCKET_BUFFER_BYTES = 256 << 10;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KEEPALIVE_TIMEOUT = Duration.ofSeconds(30);
  private static final long MAX_BATCHING_NANOS = 100_000;
  private static final long MAX_READ_BYTES = 256 << 10;

  private final Simulation simulation;
  private final long startNanos;
  private final String host;
  private final String serverAddress;
  private final boolean accepted;
  private final Queue<ByteBuf> queuedFrames = new ArrayDeque<>(2);

  /** The input that waits for a loop with limited CPU time. */
  private final Queue<Segment> unreadSegments = new ArrayDeque<>(0);

  /** The requests by call ID, shared by both ends, so that a response can name its request. */
  private final Map<Long, SimulatedFrame> requests;

  private SimulatedProcess process;
  private SimulatedConnection peer;
  private SimulatedPipe output;
  private TrafficClass trafficClass = TrafficClass.LOW_LATENCY;
  private ConnectionHandler handler;
  private EventLoop.Timer connectTimer;
  private long queuedBytes;
  private boolean open;
  private boolean finSent;

  private SimulatedConnection(
      Simulation simulation, String host, String serverAddress, SimulatedConnection client) {
    this.simulation = simulation;
    startNanos = simulation.nanoTime();
    this.host = host;
    this.serverAddress = serverAddress;
    this.accepted = client != null;
    this.requests = accepted ? client.requests : new HashMap<>();
  }

  static SimulatedConnection connect(
      Simulation simulation,
      SimulatedProcess process,
      String address,
      TrafficClass trafficClass,
      ConnectionHandler handler) {
    SimulatedConnection client = createPair(simulation, process, address);
    client.handler = handler;
    client.peer.trafficClass = trafficClass;
    if (process.isRunning()) {
      client.attach(process);
      client.connectTimer =
          simulation.schedule(
              CONNECT_TIMEOUT,
              () -> {
                client.output.truncate(0);
                client.closeWithReason("connection timed out");
              });
      client.output.sendControl(Kind.SYN);
    }
    return client;
  }

  private static SimulatedConnection createPair(
      Simulation simulation, SimulatedProcess process, String address) {
    SimulatedConnection client =
        new SimulatedConnection(simulation, process.getName(), address, null);
    SimulatedConnection server =
        new SimulatedConnection(
            simulation, simulation.getNetwork().resolveHost(address), address, client);
    client.process = process;
    client.setPeer(server);
    server.setPeer(client);
    return client;
  }

  @Override
  public ByteBuf appendFrame(int frameBytes) {
    if (frameBytes < 1 || frameBytes > Limits.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("frameBytes=" + frameBytes + " is out of range");
    }
    ByteBuf frame = Unpooled.wrappedBuffer(new byte[frameBytes]).clear();
    if (open) {
      if (queuedFrames.isEmpty()) {
        process.getSimulatedEventLoop().scheduleSocketWrite(this::writeFrames);
      }
      queuedFrames.add(frame);
      queuedBytes += frameBytes;
    }
    return frame;
  }

  @Override
  public void sendFrame(ByteBuf header, ByteBuf payload, int payloadIndex, int payloadBytes) {
    appendFrame(header.readableBytes() + payloadBytes)
        .writeBytes(header, header.readerIndex(), header.readableBytes())
        .writeBytes(payload, payloadIndex, payloadBytes);
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes + Math.max(0, output.getBytesInTransit() - SOCKET_BUFFER_BYTES);
  }

  @Override
  public PeerIdentity getPeer() {
    return peer.process.getIdentity();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    writeFrames();
    closeWithReason("connection closed locally");
  }

  String getHost() {
    return host;
  }

  String getPeerHost() {
    return peer.host;
  }

  Map<Long, SimulatedFrame> getRequests() {
    return requests;
  }

  long getStartNanos() {
    return startNanos;
  }

  boolean isAcceptedAt(String address) {
    return accepted && Shards.parseNodeAddress(serverAddress).equals(address);
  }

  void resumeOutput() {
    output.scheduleDelivery(0);
  }

  void injectInput(byte[] bytes) {
    peer.output.sendData(new SimulatedFrame(peer, bytes, simulation.nanoTime()), 0);
  }

  void reportPartialFrameToPeer() {
    if (open && peer.open) {
      peer.process
          .getEventLoop()
          .execute(
              () -> {
                if (peer.open && peer.handler != null) {
                  peer.handler.onPartialFrame();
                }
              });
    }
  }

  void reset() {
    for (SimulatedConnection end : List.of(this, peer)) {
      end.output.truncate(0);
      end.finSent = false;
      end.closeWithReason("connection reset");
    }
  }

  /** Ends this side because its process has terminated. */
  void abandon(boolean notifyPeer) {
    detach();
    if (notifyPeer) {
      sendFin();
    } else {
      output.discardUnsent();
      simulation.schedule(KEEPALIVE_TIMEOUT, () -> peer.closeWithReason("keepalive timed out"));
    }
  }

  /** Sends {@code frame} out of order. A request outlives its connection and its sender. */
  void sendLater(SimulatedFrame frame, Duration delay) {
    simulation.schedule(
        delay,
        () -> {
          if (open) {
            output.sendData(frame, 0);
          } else if (frame.getType() == FrameType.REQUEST) {
            SimulatedConnection replacement = createPair(simulation, process, serverAddress);
            replacement.output.sendControl(Kind.SYN);
            replacement.output.sendData(frame, 0);
            replacement.sendFin();
          }
        });
  }

  void receive(List<Segment> segments) {
    SimulatedNetwork.Binding binding =
        segments.get(0).kind() == Kind.SYN ? completeHandshake() : null;
    if (!open) {
      sendFin();
      return;
    }
    SimulatedEventLoop loop = process.getSimulatedEventLoop();
    if (binding == null && (loop.hasCpuLimit() || !unreadSegments.isEmpty())) {
      if (unreadSegments.isEmpty()) {
        loop.scheduleSocketRead(this::readSegments);
      }
      unreadSegments.addAll(segments);
      return;
    }
    RandomGenerator random = simulation.getNetwork().getRandom();
    long batchingNanos = random.nextInt(8) == 0 ? random.nextLong(MAX_BATCHING_NANOS) : 0;
    loop.dispatch(() -> handleSegments(segments, binding), batchingNanos);
  }

  private void readSegments() {
    List<Segment> segments = new ArrayList<>();
    long byteCount = 0;
    while (!unreadSegments.isEmpty() && byteCount < MAX_READ_BYTES) {
      Segment segment = unreadSegments.remove();
      segments.add(segment);
      byteCount += segment.kind() == Kind.DATA ? segment.frame().getBytes().length : 0;
    }
    if (!unreadSegments.isEmpty()) {
      process.getSimulatedEventLoop().scheduleSocketRead(this::readSegments);
    }
    process.getSimulatedEventLoop().chargeSystemCall(segments.size(), byteCount);
    handleSegments(segments, null);
  }

  private SimulatedNetwork.Binding completeHandshake() {
    if (peer.connectTimer != null) {
      peer.connectTimer.cancel();
    }
    SimulatedNetwork.Binding binding = simulation.getNetwork().findBinding(serverAddress);
    if (binding != null) {
      attach((SimulatedProcess) binding.selectAcceptor(trafficClass).network());
    }
    return binding;
  }

  private void handleSegments(List<Segment> segments, SimulatedNetwork.Binding binding) {
    for (int index = 0; index < segments.size() && open; index++) {
      Segment segment = segments.get(index);
      switch (segment.kind()) {
        case SYN -> handler = binding.selectAcceptor(trafficClass).handlerFactory().apply(this);
        case DATA -> handleFrame(segment.frame().getBytes());
        case FIN ->
            closeWithReason(peer.process == null ? REFUSED_REASON : "connection closed by peer");
      }
    }
  }

  private void handleFrame(byte[] bytes) {
    // As in production, the frame does not start at index 0 of its buffer.
    ByteBuf buffer = process.getAllocator().heapBuffer(Integer.BYTES + bytes.length);
    try {
      handler.onFrame(buffer.writeInt(bytes.length).writeBytes(bytes).skipBytes(Integer.BYTES));
    } catch (IOException e) {
      writeFrames();
      closeWithReason("malformed frame: " + e.getMessage());
    } finally {
      buffer.release();
    }
  }

  private void writeFrames() {
    long delayNanos = output.chooseDelayNanos();
    if (!queuedFrames.isEmpty()) {
      process.getSimulatedEventLoop().chargeSystemCall(queuedFrames.size(), queuedBytes);
    }
    while (!queuedFrames.isEmpty()) {
      ByteBuf buffer = queuedFrames.remove();
      queuedBytes -= buffer.capacity();
      if (buffer.isWritable()) {
        throw new IllegalStateException(
            "frameBytes=%d, but %d bytes were appended"
                .formatted(buffer.capacity(), buffer.writerIndex()));
      }
      SimulatedFrame frame = new SimulatedFrame(this, buffer.array(), simulation.nanoTime());
      simulation.getNetwork().intercept(frame);
      if (open && !frame.isDropped()) {
        output.sendData(frame, delayNanos);
      }
    }
  }

  private void setPeer(SimulatedConnection peer) {
    this.peer = peer;
    this.output = new SimulatedPipe(simulation, host, peer.host, peer);
  }

  private void attach(SimulatedProcess owner) {
    process = owner;
    open = true;
    owner.getConnections().add(this);
  }

  private void detach() {
    open = false;
    queuedFrames.clear();
    queuedBytes = 0;
    process.getConnections().remove(this);
  }

  private void closeWithReason(String reason) {
    if (open) {
      detach();
      process
          .getEventLoop()
          .execute(
              () -> {
                if (handler != null) {
                  handler.onClosed(
                      new ChainFsException(
                          ErrorCode.UNAVAILABLE,
                          reason,
                          reason.equals(REFUSED_REASON) ? new ConnectException(reason) : null));
                }
              });
    }
    sendFin();
  }

  private void sendFin() {
    if (!finSent) {
      finSent = true;
      output.sendControl(Kind.FIN);
    }
  }
}
