package io.chainfs.bench.fault;

import static java.util.Objects.requireNonNull;

import io.chainfs.bench.proxy.Partition;
import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.Cleanup;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes faults on a local cluster. No node stays frozen after the window. Thread-safe. */
final class FaultInjector {
  private interface NodeOperation {
    void apply(String nodeName) throws IOException;
  }

  private final ClusterControl cluster;
  private final @Nullable ProxyNetwork network;
  private final List<Node> allNodes;
  private final NodeSelector selector;
  private final Window window;
  private final ErrorLog errors;
  private final Consumer<FaultEvent> listener;

  FaultInjector(
      ClusterControl cluster,
      @Nullable ProxyNetwork network,
      List<Node> allNodes,
      Window window,
      ErrorLog errors,
      Consumer<FaultEvent> listener) {
    this.cluster = cluster;
    this.network = network;
    this.allNodes = allNodes;
    this.window = window;
    this.errors = errors;
    this.listener = listener;
    selector = new NodeSelector(cluster, allNodes);
  }

  /** Waits for the time of {@code fault} and blocks until the fault has ended. */
  void injectFault(Fault fault) throws IOException, InterruptedException {
    long start = window.start() + fault.time().toNanos();
    long end =
        fault.duration().isZero()
            ? window.end()
            : Math.min(window.end(), start + fault.duration().toNanos());
    Tasks.sleepUntil(start);
    List<Node> nodes = selector.selectNodes(fault);
    if (fault.action() != Fault.Action.ROLLING_RESTART) {
      publishEvent(fault, nodes);
    }
    switch (fault.action()) {
      case KILL -> stopNodes(fault, nodes, cluster::killNode, end);
      case TERMINATE -> stopNodes(fault, nodes, cluster::terminateNode, end);
      case FREEZE -> freezeNodes(nodes, end - System.nanoTime());
      case FREEZE_CLIENT -> freezeCurrentProcess(fault.duration());
      case PAUSE -> pausePeriodically(fault, nodes, end);
      case ROLLING_RESTART -> restartSequentially(fault, nodes);
      case SLOW_DISK -> JournalDelay.delayWrites(nodes, fault.delay(), end);
      case SLOW_LINK -> delayTraffic(nodes, fault.delay(), end);
      case PARTITION -> partitionNodes(fault, nodes, end);
    }
  }

  private void stopNodes(Fault fault, List<Node> nodes, NodeOperation stop, long restartTime)
      throws InterruptedException {
    applyConcurrently(nodes, stop);
    if (!fault.duration().isZero()) {
      Tasks.sleepUntil(restartTime);
      applyConcurrently(nodes, this::restartNode);
    }
  }

  private void freezeNodes(List<Node> nodes, long nanos) throws IOException, InterruptedException {
    Closeable resumeNodes =
        () ->
            nodes.forEach(node -> errors.runTask("resume", () -> cluster.resumeNode(node.name())));
    try (Cleanup unused = Cleanup.register(resumeNodes)) {
      applyConcurrently(nodes, cluster::pauseNode);
      Tasks.sleepUntil(System.nanoTime() + nanos);
    }
  }

  /** A child process sends both signals, because a stopped process cannot resume itself. */
  private static void freezeCurrentProcess(Duration duration)
      throws IOException, InterruptedException {
    String script =
        "kill -s STOP %1$d && sleep %2$s; kill -s CONT %1$d"
            .formatted(ProcessHandle.current().pid(), duration.toMillis() / 1e3);
    int exitCode = new ProcessBuilder("sh", "-c", script).start().waitFor();
    if (exitCode != 0) {
      throw new IOException("freeze-client failed with exitCode=" + exitCode);
    }
  }

  private void pausePeriodically(Fault fault, List<Node> nodes, long end)
      throws IOException, InterruptedException {
    for (long now = System.nanoTime(); now < end; now = System.nanoTime()) {
      freezeNodes(nodes, Math.min(fault.pause().toNanos(), end - now));
      Tasks.sleepUntil(Math.min(end, now + fault.period().toNanos()));
    }
  }

  private void restartSequentially(Fault fault, List<Node> nodes)
      throws IOException, InterruptedException {
    for (Node node : nodes) {
      if (window.hasEnded()) {
        throw new IOException(
            "the rolling restart reached %d of %d nodes; increase --duration"
                .formatted(nodes.indexOf(node), nodes.size()));
      }
      publishEvent(fault, List.of(node));
      cluster.terminateNode(node.name());
      restartNode(node.name());
      Tasks.sleepUntil(Math.min(window.end(), System.nanoTime() + fault.period().toNanos()));
    }
  }

  private void delayTraffic(List<Node> nodes, Duration delay, long end)
      throws InterruptedException {
    ProxyNetwork proxies = requireNonNull(network);
    nodes.forEach(node -> proxies.setDelay(node.name(), delay));
    Tasks.sleepUntil(end);
    nodes.forEach(node -> proxies.setDelay(node.name(), Duration.ZERO));
  }

  private void partitionNodes(Fault fault, List<Node> nodes, long end) throws InterruptedException {
    ProxyNetwork proxies = requireNonNull(network);
    Set<String> peers = listEndpoints(fault.peers());
    nodes.forEach(node -> peers.remove(node.name()));
    boolean outbound = !fault.direction().equals("inbound");
    boolean inbound = !fault.direction().equals("outbound");
    List<Partition> partitions =
        nodes.stream().map(node -> new Partition(node.name(), peers, outbound, inbound)).toList();
    partitions.forEach(proxies::addPartition);
    Tasks.sleepUntil(end);
    partitions.forEach(
        partition -> proxies.removePartition(partition, /* resetConnections= */ false));
  }

  private Set<String> listEndpoints(String group) {
    Set<String> names = new HashSet<>();
    boolean all = group.equals("all");
    if (all || group.equals(Partition.CLIENTS)) {
      names.add(Partition.CLIENTS);
    }
    for (Node node : allNodes) {
      if (all || group.equals(OptionValues.formatEnum(node.role()))) {
        names.add(node.name());
      }
    }
    return names;
  }

  private void restartNode(String name) throws IOException {
    cluster.startNode(name);
    cluster.awaitNodeReady(name);
  }

  private void applyConcurrently(List<Node> nodes, NodeOperation operation)
      throws InterruptedException {
    Tasks.runParallel(
        "fault",
        nodes.size(),
        nodes.size(),
        errors,
        index -> operation.apply(nodes.get(index).name()));
  }

  private void publishEvent(Fault fault, List<Node> nodes) {
    listener.accept(
        new FaultEvent((System.nanoTime() - window.start()) / 1e9, fault.action(), nodes));
  }
}
