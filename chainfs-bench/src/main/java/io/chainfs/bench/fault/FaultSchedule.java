package io.chainfs.bench.fault;

import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Runs the faults of one measurement, each on its own thread so that they can overlap. */
public final class FaultSchedule {
  private final @Nullable ClusterControl cluster;
  private final @Nullable ProxyNetwork network;
  private final List<Fault> faults;
  private final List<ClusterControl.Node> allNodes;
  private final List<Thread> threads = new ArrayList<>();
  private final List<FaultEvent> events = new CopyOnWriteArrayList<>();

  /** Throws if the target of a fault does not exist. */
  public FaultSchedule(
      @Nullable ClusterControl cluster, @Nullable ProxyNetwork network, List<Fault> faults)
      throws IOException {
    this.cluster = cluster;
    this.network = network;
    this.faults = faults;
    allNodes = cluster == null ? List.of() : cluster.listNodes();
    for (Fault fault : faults) {
      if (cluster == null) {
        throw new IOException("--fault needs a local cluster: use --directory or --storage-nodes");
      }
      if (fault.needsProxies() && network == null) {
        throw new IOException(
            "slow-link and partition need a temporary cluster: use --storage-nodes");
      }
      new NodeSelector(cluster, allNodes).selectNodes(fault);
    }
  }

  public void start(Window window, ErrorLog errors, PrintWriter progress) {
    if (cluster == null) {
      return;
    }
    FaultInjector injector =
        new FaultInjector(
            cluster,
            network,
            allNodes,
            window,
            errors,
            event -> {
              events.add(event);
              progress.printf("Fault at %.1f s: %s%n", event.seconds(), event.getLabel());
            });
    for (Fault fault : faults) {
      threads.add(Tasks.startTask("fault", errors, () -> injector.injectFault(fault)));
    }
  }

  /** Waits until all faults have ended and returns them in chronological order. */
  public List<FaultEvent> awaitEvents() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    return events.stream().sorted(Comparator.comparingDouble(FaultEvent::seconds)).toList();
  }
}
