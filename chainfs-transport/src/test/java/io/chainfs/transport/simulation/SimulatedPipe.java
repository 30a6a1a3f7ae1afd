package io.chainfs.transport.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One direction of a simulated TCP connection: segments arrive in order, or stall. */
final class SimulatedPipe {
  enum Kind {
    SYN,
    DATA,
    FIN
  }

  record Segment(Kind kind, SimulatedFrame frame, long arrivalNanos) {}

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final String source;
  private final String destination;
  private final SimulatedConnection receiver;
  private final Deque<Segment> segments = new ArrayDeque<>(4);
  private long bytesInTransit;
  private boolean deliveryScheduled;

  SimulatedPipe(
      Simulation simulation, String source, String destination, SimulatedConnection receiver) {
    this.simulation = simulation;
    this.network = simulation.getNetwork();
    this.source = source;
    this.destination = destination;
    this.receiver = receiver;
  }

  long getBytesInTransit() {
    return bytesInTransit;
  }

  long chooseDelayNanos() {
    return network.chooseDelayNanos(source, destination);
  }

  void sendControl(Kind kind) {
    long handshakeNanos = kind == Kind.SYN ? network.getHandshakeNanos(source, destination) : 0;
    addSegment(kind, null, chooseDelayNanos() + handshakeNanos);
  }

  void sendData(SimulatedFrame frame, long delayNanos) {
    bytesInTransit += frame.getBytes().length;
    addSegment(Kind.DATA, frame, delayNanos + network.reserveBandwidth(source, frame));
  }

  /** Discards a random suffix of the segments: those that had not left the sender's host. */
  void discardUnsent() {
    truncate(network.getRandom().nextInt(segments.size() + 1));
  }

  void truncate(int segmentCount) {
    while (segments.size() > segmentCount) {
      countRemoval(segments.removeLast());
    }
  }

  void scheduleDelivery(long delayNanos) {
    if (!deliveryScheduled && !segments.isEmpty()) {
      deliveryScheduled = true;
      simulation.scheduleNanos(delayNanos, this::deliverSegments);
    }
  }

  private void addSegment(Kind kind, SimulatedFrame frame, long delayNanos) {
    segments.add(new Segment(kind, frame, simulation.nanoTime() + delayNanos));
    scheduleDelivery(delayNanos);
  }

  private void deliverSegments() {
    deliveryScheduled = false;
    List<Segment> arrived = new ArrayList<>(2);
    while (!segments.isEmpty() && checkDeliverable(segments.peek())) {
      arrived.add(countRemoval(segments.remove()));
    }
    if (!arrived.isEmpty()) {
      receiver.receive(arrived);
    }
  }

  /** Arranges another delivery attempt if the obstacle is the link. */
  private boolean checkDeliverable(Segment segment) {
    if (segment.arrivalNanos() > simulation.nanoTime()) {
      scheduleDelivery(segment.arrivalNanos() - simulation.nanoTime());
      return false;
    }
    boolean handshakeBlocked =
        segment.kind() == Kind.SYN
            && !network.isReachable(/* source= */ destination, /* destination= */ source);
    if (handshakeBlocked || !network.isReachable(source, destination)) {
      network.addStalledPipe(this);
      return false;
    }
    return segment.kind() != Kind.DATA || !segment.frame().isHeld();
  }

  private Segment countRemoval(Segment segment) {
    bytesInTransit -= segment.kind() == Kind.DATA ? segment.frame().getBytes().length : 0;
    return segment;
  }
}
