package io.chainfs.bench.chaos.fault;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.FaultInjected;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.proxy.Partition;
import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.bench.support.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Executes rounds of faults on a local cluster. Every node serves again at the end of a round. */
public final class FaultDriver {
  private final ClusterControl cluster;
  private final NodeController controller;
  private final ProxyNetwork network;
  private final Recorder recorder;
  private final IncrementalFsck replication;
  private final FaultPlanner planner;
  private final long maxFaultMillis;

  public FaultDriver(
      ClusterControl cluster,
      NodeController controller,
      ProxyNetwork network,
      Recorder recorder,
      IncrementalFsck replication,
      FaultOptions options) {
    this.cluster = cluster;
    this.controller = controller;
    this.network = network;
    this.recorder = recorder;
    this.replication = replication;
    planner = new FaultPlanner(options.getKinds(), options.getSeed());
    maxFaultMillis = options.maxFaultDuration.toMillis();
  }

  public void runRound() throws IOException, InterruptedException {
    Thread.sleep(maxFaultMillis / 4);
    boolean repaired = replication.findProblems(1).isEmpty();
    controller.awaitAllReady();
    List<FaultPlanner.PlannedFault> faults =
        planner.planRound(cluster.listNodes(), cluster.findLeader(), repaired);
    Tasks.runSetup(faults.size(), faults.size(), index -> injectFault(faults.get(index)));
    controller.awaitAllReady();
    if (faults.stream()
        .anyMatch(
            fault ->
                fault.kind().destroysData() && fault.nodes().get(0).role() == NodeRole.STORAGE)) {
      replication.suspectAllFiles();
    }
  }

  private void injectFault(FaultPlanner.PlannedFault fault)
      throws IOException, InterruptedException {
    Random random = new Random(fault.seed());
    List<Node> nodes = fault.nodes();
    // The offsets let one fault hit the recovery from another.
    Thread.sleep(random.nextLong(1 + maxFaultMillis / 8));
    long durationMillis = random.nextLong(1 + maxFaultMillis);
    if (fault.kind() == FaultKind.PARTITION) {
      partitionNode(nodes.get(0), durationMillis, random);
      return;
    }
    recordFault(fault.kind(), nodes.stream().map(Node::name).collect(Collectors.joining(",")));
    switch (fault.kind()) {
      case PAUSE -> pauseNodes(nodes, durationMillis);
      case ROLLBACK -> rollBackNode(nodes.get(0), durationMillis);
      case OUTAGE -> {
        if (random.nextBoolean()) {
          pauseNodes(nodes, durationMillis);
        } else {
          restartNodes(fault, durationMillis, random);
        }
      }
      default -> restartNodes(fault, durationMillis, random);
    }
  }

  private void restartNodes(FaultPlanner.PlannedFault fault, long durationMillis, Random random)
      throws IOException, InterruptedException {
    List<Node> nodes = fault.nodes();
    if (fault.kind() == FaultKind.TERMINATE) {
      controller.terminateNode(nodes.get(0));
    } else {
      Tasks.runSetup(nodes.size(), nodes.size(), index -> controller.killNode(nodes.get(index)));
    }
    if (fault.kind() == FaultKind.WIPE) {
      controller.wipeDisk(nodes.get(0));
    } else if (fault.kind() == FaultKind.CORRUPT) {
      controller.corruptDisk(nodes.get(0), random);
    }
    Thread.sleep(durationMillis);
    List<Node> startOrder = new ArrayList<>(nodes);
    Collections.shuffle(startOrder, random);
    for (Node node : startOrder) {
      controller.startNode(node);
    }
  }

  private void pauseNodes(List<Node> nodes, long durationMillis)
      throws IOException, InterruptedException {
    Tasks.runSetup(nodes.size(), nodes.size(), index -> controller.pauseNode(nodes.get(index)));
    Thread.sleep(durationMillis);
    for (Node node : nodes) {
      controller.resumeNode(node);
    }
  }

  /** Restarts {@code node} on an image of its disk that lacks its last {@code lostMillis}. */
  private void rollBackNode(Node node, long lostMillis) throws IOException, InterruptedException {
    Path image = node.dataDirectory().resolveSibling("rollback-image");
    controller.pauseNode(node);
    DataDirectories.copyTree(node.dataDirectory(), image);
    controller.resumeNode(node);
    Thread.sleep(lostMillis);
    controller.killNode(node);
    DataDirectories.deleteContents(node.dataDirectory());
    Files.move(image, node.dataDirectory(), StandardCopyOption.REPLACE_EXISTING);
    recorder.recordEvent(new Event.DiskDamaged(node.address()));
    controller.startNode(node);
  }

  private void partitionNode(Node node, long durationMillis, Random random)
      throws IOException, InterruptedException {
    Partition partition = Partition.generate(node.name(), cluster.listNodes(), random);
    recordFault(FaultKind.PARTITION, partition.toString());
    network.addPartition(partition);
    Thread.sleep(durationMillis);
    network.removePartition(partition, /* resetConnections= */ random.nextBoolean());
  }

  private void recordFault(FaultKind kind, String target) {
    recorder.recordEvent(new FaultInjected(OptionValues.formatEnum(kind), target));
  }
}
