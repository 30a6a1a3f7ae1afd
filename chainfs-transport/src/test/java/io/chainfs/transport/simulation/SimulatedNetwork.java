package io.chainfs.transport.simulation;

import io.chainfs.protocol.FrameType;
import io.chainfs.protocol.Shards;
import io.chainfs.transport.Network;
import io.chainfs.transport.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The links between simulated hosts: delays, partitions and frame interceptors. */
public final class SimulatedNetwork {
  /** Matches every host in the methods that take host names. */
  public static final String ANY_HOST = "*";

  private static final long MIN_DELAY_NANOS = 20_000;
  private static final long MAX_DELAY_NANOS = 300_000;
  private static final long MAX_RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();

  record Binding(Network.Acceptor acceptor) {
    SimulatedProcess process() {
      return (SimulatedProcess) selectAcceptor(TrafficClass.LOW_LATENCY).network();
    }

    Network.Acceptor selectAcceptor(TrafficClass trafficClass) {
      return acceptor.selectForClass(trafficClass);
    }
  }

  private record Link(String source, String destination) {
    boolean matches(String sourceHost, String destinationHost) {
      return (source.equals(sourceHost) || source.equals(ANY_HOST))
          && (destination.equals(destinationHost) || destination.equals(ANY_HOST))
          && !sourceHost.equals(destinationHost);
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<String, List<Binding>> bindings = new HashMap<>();
  private final Set<String> unpoweredHosts = new HashSet<>();
  private final Map<Link, Integer> blockCounts = new HashMap<>();
  private final Map<Link, Duration> extraDelays = new LinkedHashMap<>();
  private final Map<String, Duration> handshakeDelaysByHost = new HashMap<>();
  private final Map<String, BandwidthLimit> bandwidthsBySource = new HashMap<>();
  private final Set<SimulatedPipe> stalledPipes = new LinkedHashSet<>();
  private final CRC32C trafficChecksum = new CRC32C();
  private List<Consumer<SimulatedFrame>> interceptors = List.of();
  private long timingHash;

  SimulatedNetwork(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Stalls traffic from {@code source} to {@code destination}. As with TCP, none of it is lost. */
  public void block(String source, String destination) {
    blockCounts.merge(new Link(source, destination), 1, Integer::sum);
  }

  /** Reverts one call of {@link #block} with the same arguments. */
  public void unblock(String source, String destination) {
    blockCounts.computeIfPresent(
        new Link(source, destination), (link, count) -> count == 1 ? null : count - 1);
    retransmit();
  }

  public void partition(String firstHost, String secondHost) {
    block(firstHost, secondHost);
    block(secondHost, firstHost);
  }

  public void isolate(String host) {
    partition(host, ANY_HOST);
  }

  /** Adds a one-way delay to a link, in place of the previous one. */
  public void setDelay(String source, String destination, Duration delay) {
    extraDelays.compute(
        new Link(source, destination), (link, previous) -> delay.isZero() ? null : delay);
  }

  /** Delays the first frames of the connections that {@code host} opens or accepts, as TLS does. */
  public void setHandshakeDelay(String host, Duration delay) {
    handshakeDelaysByHost.put(host, delay);
  }

  /**
   * Limits all output of a host together. As with the kernel's fair queue, frames other than
   * packets wait only for their own connection. A rate of 0 removes the limit.
   */
  public void setBandwidth(String source, long bytesPerSecond) {
    bandwidthsBySource.compute(
        source,
        (host, previous) -> bytesPerSecond == 0 ? null : new BandwidthLimit(bytesPerSecond));
  }

  /** Ends all partitions and added delays. */
  public void heal() {
    blockCounts.clear();
    extraDelays.clear();
    retransmit();
  }

  public boolean isReachable(String source, String destination) {
    boolean blocked =
        !blockCounts.isEmpty()
            && !source.equals(destination)
            && (blockCounts.containsKey(new Link(source, destination))
                || blockCounts.containsKey(new Link(source, ANY_HOST))
                || blockCounts.containsKey(new Link(ANY_HOST, destination)));
    return !blocked && !unpoweredHosts.contains(destination);
  }

  /** Shows {@code interceptor} every frame as it is sent. The returned task removes it. */
  public Runnable addInterceptor(Consumer<SimulatedFrame> interceptor) {
    interceptors = Stream.concat(interceptors.stream(), Stream.of(interceptor)).toList();
    return () ->
        interceptors = interceptors.stream().filter(other -> !other.equals(interceptor)).toList();
  }

  /** Returns a hash of the content and the time of every frame so far. */
  public long getTrafficHash() {
    return 31 * timingHash + trafficChecksum.getValue();
  }

  void intercept(SimulatedFrame frame) {
    trafficChecksum.update(frame.getBytes());
    timingHash = 31 * timingHash + simulation.nanoTime();
    for (Consumer<SimulatedFrame> interceptor : interceptors) {
      interceptor.accept(frame);
    }
  }

  RandomGenerator getRandom() {
    return random;
  }

  long chooseDelayNanos(String source, String destination) {
    long delayNanos = random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    if (!extraDelays.isEmpty()) {
      for (Map.Entry<Link, Duration> entry : extraDelays.entrySet()) {
        delayNanos += entry.getKey().matches(source, destination) ? entry.getValue().toNanos() : 0;
      }
    }
    return delayNanos;
  }

  long getHandshakeNanos(String source, String destination) {
    return Math.max(
        handshakeDelaysByHost.getOrDefault(source, Duration.ZERO).toNanos(),
        handshakeDelaysByHost.getOrDefault(destination, Duration.ZERO).toNanos());
  }

  /** Returns the time until the last of the bytes has left {@code source}. */
  long reserveBandwidth(String source, SimulatedFrame frame) {
    BandwidthLimit limit = bandwidthsBySource.get(source);
    if (limit == null) {
      return 0;
    }
    long waitNanos = limit.reserveBytes(simulation.nanoTime(), frame.getBytes().length);
    return frame.getType() == FrameType.PACKET ? waitNanos : 0;
  }

  void bind(String address, List<Binding> shardBindings) {
    if (findBinding(address) != null) {
      throw new IllegalStateException("address=" + address + " is already in use");
    }
    bindings.put(address, shardBindings);
  }

  void unbind(String address, SimulatedProcess process) {
    bindings.computeIfPresent(
        address,
        (key, shards) ->
            shards.stream().anyMatch(shard -> shard.process() == process) ? null : shards);
  }

  Binding findBinding(String address) {
    Binding binding = findShard(address);
    return binding != null && binding.process().isRunning() ? binding : null;
  }

  String resolveHost(String address) {
    Binding binding = findShard(address);
    return binding != null
        ? binding.process().getName()
        : Shards.parseNodeAddress(address).replaceFirst(":\\d+$", "");
  }

  void setPowered(String host, boolean powered) {
    if (!powered) {
      unpoweredHosts.add(host);
    } else if (unpoweredHosts.remove(host)) {
      retransmit();
    }
  }

  void addStalledPipe(SimulatedPipe pipe) {
    stalledPipes.add(pipe);
  }

  private Binding findShard(String address) {
    List<Binding> shards = bindings.get(Shards.parseNodeAddress(address));
    return shards == null ? null : shards.get(Shards.parseShardIndex(address) % shards.size());
  }

  private void retransmit() {
    for (SimulatedPipe pipe : stalledPipes) {
      pipe.scheduleDelivery(random.nextLong(MAX_RETRANSMISSION_NANOS));
    }
    stalledPipes.clear();
  }
}
