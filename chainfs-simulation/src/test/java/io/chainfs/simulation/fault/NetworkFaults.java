package io.chainfs.simulation.fault;

import io.chainfs.protocol.FrameType;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.SimulatedCluster;
import io.chainfs.simulation.cluster.SimulatedHost;
import io.chainfs.transport.simulation.SimulatedFrame;
import io.chainfs.transport.simulation.SimulatedNetwork;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Partitions, slow links, resets, and corrupt, delayed, duplicated and lost messages. */
record NetworkFaults(SimulatedCluster cluster, Simulation simulation, Sampler sampler) {
  List<Fault> listFaults() {
    return List.of(
        new Fault(
            "isolated host", 4, injection -> blockBothWays(injection, SimulatedNetwork.ANY_HOST)),
        new Fault("network split", 4, this::splitNetwork),
        new Fault(
            "broken link", 3, injection -> blockBothWays(injection, injection.peer().getName())),
        new Fault("one-way partition", 4, this::blockOneWay),
        new Fault("slow link", 2, this::delayLinks),
        new Fault(
            "connection reset", 3, injection -> injection.host().getProcess().resetConnections()),
        new Fault(
            "bit flip in transit", 2, injection -> interceptFrames(injection, 0.02, this::flipBit)),
        new Fault(
            "stalled connection",
            3,
            injection -> interceptFrames(injection, 0.05, this::holdFrame)),
        new Fault("failing protocol step", 4, this::failStep),
        new Fault("stalled protocol step", 3, this::stallStep),
        new Fault(
            "delayed request", 3, injection -> interceptFrames(injection, 0.2, this::delayRequest)),
        new Fault(
            "duplicated request",
            3,
            injection -> interceptFrames(injection, 0.5, this::duplicateRequest)),
        new Fault(
            "lost response", 3, injection -> interceptFrames(injection, 0.2, this::dropResponse)));
  }

  /** An immediate election leaves a deposed leader that its side's clients still reach. */
  private void splitNetwork(Injection injection) {
    List<SimulatedHost> firstSide = sampler.chooseSubset(cluster.listHosts(), 0.5);
    for (SimulatedHost source : cluster.listHosts()) {
      for (SimulatedHost destination : cluster.listHosts()) {
        if (firstSide.contains(source) != firstSide.contains(destination)) {
          blockLink(injection, source.getName(), destination.getName());
        }
      }
    }
    if (sampler.chooseBoolean(0.7)) {
      cluster.changeLeader();
    }
  }

  private void blockBothWays(Injection injection, String peerName) {
    blockLink(injection, injection.host().getName(), peerName);
    blockLink(injection, peerName, injection.host().getName());
  }

  private void blockOneWay(Injection injection) {
    String peerName =
        sampler.choose(List.of(injection.peer().getName(), SimulatedNetwork.ANY_HOST));
    if (sampler.chooseBoolean(0.5)) {
      blockLink(injection, injection.host().getName(), peerName);
    } else {
      blockLink(injection, peerName, injection.host().getName());
    }
  }

  private void blockLink(Injection injection, String source, String destination) {
    simulation.getNetwork().block(source, destination);
    injection.addRevert(() -> simulation.getNetwork().unblock(source, destination));
  }

  private void delayLinks(Injection injection) {
    String name = injection.host().getName();
    simulation.getNetwork().setDelay(name, SimulatedNetwork.ANY_HOST, sampler.chooseMillis(5, 400));
    injection.addRevert(
        () -> simulation.getNetwork().setDelay(name, SimulatedNetwork.ANY_HOST, Duration.ZERO));
  }

  private void interceptFrames(
      Injection injection, double probability, Consumer<SimulatedFrame> action) {
    interceptFrames(injection, frame -> sampler.chooseBoolean(probability), action);
  }

  private void interceptFrames(
      Injection injection, Predicate<SimulatedFrame> filter, Consumer<SimulatedFrame> action) {
    injection.addRevert(
        simulation
            .getNetwork()
            .addInterceptor(
                frame -> {
                  if (!frame.isCorrupt() && filter.test(frame)) {
                    action.accept(frame);
                  }
                }));
  }

  private void failStep(Injection injection) {
    interceptStep(injection, SimulatedFrame::resetConnection);
  }

  private void stallStep(Injection injection) {
    long endNanos = simulation.nanoTime() + injection.maxDuration().toNanos();
    interceptStep(
        injection,
        frame -> {
          frame.hold();
          simulation.schedule(Duration.ofNanos(endNanos - simulation.nanoTime()), frame::release);
        });
  }

  private void interceptStep(Injection injection, Consumer<SimulatedFrame> action) {
    interceptFrames(injection, ProtocolStep.chooseStep(sampler), action);
  }

  private void flipBit(SimulatedFrame frame) {
    frame.flipBit(sampler.chooseInt(0, frame.getBytes().length * Byte.SIZE - 1));
  }

  private void holdFrame(SimulatedFrame frame) {
    frame.hold();
    simulation.schedule(sampler.chooseMillis(1, 1000), frame::release);
  }

  private void delayRequest(SimulatedFrame frame) {
    if (frame.getType() == FrameType.REQUEST) {
      frame.delay(sampler.chooseMillis(1, 1500));
    }
  }

  private void duplicateRequest(SimulatedFrame frame) {
    if (frame.getType() == FrameType.REQUEST) {
      frame.duplicate(sampler.chooseMillis(1, 20_000));
    }
  }

  /** TCP loses a response only together with its connection. */
  private void dropResponse(SimulatedFrame frame) {
    if (frame.getType() == FrameType.RESPONSE) {
      frame.drop();
      simulation.schedule(sampler.chooseMillis(1, 1000), frame::resetConnection);
    }
  }
}
