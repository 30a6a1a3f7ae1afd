package io.chainfs.transport.simulation;

import io.chainfs.transport.Connection;
import io.chainfs.transport.ConnectionHandler;
import io.chainfs.transport.EventLoop;
import io.chainfs.transport.Network;
import io.chainfs.transport.PeerIdentity;
import io.chainfs.transport.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One run of a process, from its start to its crash. It is its own {@link Network}. */
public final class SimulatedProcess implements Network {
  private final Simulation simulation;
  private final String name;
  private final SimulatedEventLoop eventLoop;
  private final CountingAllocator allocator;
  private final List<SimulatedProcess> threads = new ArrayList<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private PeerIdentity identity;

  SimulatedProcess(Simulation simulation, String name, RandomGenerator random) {
    this.simulation = simulation;
    this.name = name;
    this.eventLoop = new SimulatedEventLoop(simulation, random);
    this.identity = PeerIdentity.createUnauthenticated(name);
    this.allocator = new CountingAllocator();
  }

  private SimulatedProcess(SimulatedProcess parent) {
    simulation = parent.simulation;
    name = parent.name;
    eventLoop = new SimulatedEventLoop(parent.eventLoop);
    identity = parent.identity;
    allocator = parent.allocator;
  }

  /** Returns a network on another event loop, which pauses and crashes with this process. */
  public Network startThread() {
    SimulatedProcess thread = new SimulatedProcess(this);
    threads.add(thread);
    return thread;
  }

  public String getName() {
    return name;
  }

  public Network getNetwork() {
    return this;
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public CountingAllocator getAllocator() {
    return allocator;
  }

  @Override
  public Connection connect(String address, TrafficClass trafficClass, ConnectionHandler handler) {
    return SimulatedConnection.connect(simulation, this, address, trafficClass, handler);
  }

  @Override
  public Listener listen(String address, Function<Connection, ConnectionHandler> handlerFactory) {
    return listen(address, List.of(new Acceptor(this, handlerFactory)));
  }

  @Override
  public Listener listen(String address, List<Acceptor> acceptors) {
    List<SimulatedNetwork.Binding> bindings =
        acceptors.stream().map(SimulatedNetwork.Binding::new).toList();
    simulation.getNetwork().bind(address, bindings);
    return () -> {
      simulation.getNetwork().unbind(address, this);
      bindings.stream()
          .flatMap(binding -> Stream.of(TrafficClass.values()).map(binding::selectAcceptor))
          .map(acceptor -> (SimulatedProcess) acceptor.network())
          .distinct()
          .flatMap(process -> List.copyOf(process.connections).stream())
          .filter(connection -> connection.isAcceptedAt(address))
          .forEach(Connection::close);
    };
  }

  public PeerIdentity getIdentity() {
    return identity;
  }

  /** Sets the identity that servers see on this process's later connections. */
  public void setIdentity(PeerIdentity identity) {
    this.identity = identity;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  public boolean isRunning() {
    return !eventLoop.isTerminated();
  }

  public boolean isPaused() {
    return eventLoop.isPaused();
  }

  /** Like SIGKILL: no further task runs, and peers see their connections reset. */
  public void crash() {
    terminate(true);
  }

  /** Like {@link #crash}, but the host sends nothing until it is restarted. */
  public void losePower() {
    simulation.getNetwork().setPowered(name, false);
    terminate(false);
  }

  /** Like SIGSTOP: input and timers accumulate until {@link #resume}. */
  public void pause() {
    eventLoop.setPaused(true);
    threads.forEach(SimulatedProcess::pause);
  }

  public void resume() {
    eventLoop.setPaused(false);
    threads.forEach(SimulatedProcess::resume);
  }

  /** Makes the socket I/O of each event loop take time, during which its other events wait. */
  public void setCpuCosts(CpuCosts costs) {
    eventLoop.setCpuCosts(costs);
    threads.forEach(thread -> thread.setCpuCosts(costs));
  }

  /** Moves the wall clock. Monotonic time is unaffected. */
  public void jumpClock(Duration offset) {
    eventLoop.jumpClock(offset);
    threads.forEach(thread -> thread.jumpClock(offset));
  }

  /** Resets every connection of this process, and discards the frames in transit. */
  public void resetConnections() {
    List.copyOf(connections).forEach(SimulatedConnection::reset);
    threads.forEach(SimulatedProcess::resetConnections);
  }

  SimulatedEventLoop getSimulatedEventLoop() {
    return eventLoop;
  }

  Set<SimulatedConnection> getConnections() {
    return connections;
  }

  private void terminate(boolean notifyPeers) {
    eventLoop.terminate();
    List.copyOf(connections).forEach(connection -> connection.abandon(notifyPeers));
    threads.forEach(thread -> thread.terminate(notifyPeers));
  }

  @Override
  public String toString() {
    return name;
  }
}
