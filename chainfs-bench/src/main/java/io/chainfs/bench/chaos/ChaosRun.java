package io.chainfs.bench.chaos;

import io.chainfs.bench.chaos.check.HistoryChecker;
import io.chainfs.bench.chaos.fault.FaultDriver;
import io.chainfs.bench.chaos.fault.IncrementalFsck;
import io.chainfs.bench.chaos.fault.NodeController;
import io.chainfs.bench.chaos.history.Event.FaultsEnded;
import io.chainfs.bench.chaos.history.Event.FsckCompleted;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.Event.TaskFailed;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.chaos.workload.Workload;
import io.chainfs.bench.proxy.ProxyNetwork;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.ClusterControl.NodeRole;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The phases of one run: load under faults, completion of all work, and fsck. */
final class ChaosRun {
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final int MAX_FSCK_PROBLEM_COUNT = 20;

  private final ChaosOptions options;
  private final Recorder recorder;
  private final HistoryChecker checker;
  private final ErrorLog errors = new ErrorLog();

  ChaosRun(ChaosOptions options, Recorder recorder, HistoryChecker checker) {
    this.options = options;
    this.recorder = recorder;
    this.checker = checker;
  }

  /** Runs in a new directory below the path of {@code uri}, and deletes it if all checks pass. */
  void runWithExternalFaults(URI uri) throws IOException, InterruptedException {
    String runDirectory = uri.getPath().replaceAll("/+$", "") + "/chaos-" + UUID.randomUUID();
    try (ChainFsClient client = ChainFsClient.connect(uri, options.clientSettings)) {
      client.createDirectories(runDirectory);
      // A client that knows one member cannot discover the others while that member is down.
      Set<String> addresses = new LinkedHashSet<>(List.of(uri.getAuthority()));
      addresses.addAll(client.getAdmin().getClusterSummary().getMemberAddressesList());
      recorder.recordEvent(new RunStarted(0, true, 0, options.leaseTimeout.toMillis()));
      runPhases(
          formatUri(addresses),
          runDirectory,
          new IncrementalFsck(client, runDirectory),
          () -> Thread.sleep(POLL_INTERVAL_MILLIS));
      if (!checker.hasViolations()) {
        client.delete(runDirectory, true);
      }
    }
  }

  void runWithInjectedFaults(ClusterControl cluster, ProxyNetwork network, Path logDirectory)
      throws IOException, InterruptedException {
    String runDirectory = "/chaos";
    List<Node> nodes = cluster.listNodes();
    List<String> addresses =
        nodes.stream().filter(node -> node.role() == NodeRole.METADATA).map(Node::address).toList();
    NodeController controller = new NodeController(cluster, recorder, logDirectory);
    try (ChainFsClient client =
        ChainFsClient.connect(formatUri(addresses), options.clientSettings)) {
      client.createDirectories(runDirectory);
      recorder.recordEvent(
          new RunStarted(
              options.faults.getSeed(),
              false,
              nodes.size() - addresses.size(),
              options.leaseTimeout.toMillis()));
      IncrementalFsck replication = new IncrementalFsck(client, runDirectory);
      FaultDriver driver =
          new FaultDriver(cluster, controller, network, recorder, replication, options.faults);
      runPhases(formatUri(addresses), runDirectory, replication, driver::runRound);
    } finally {
      controller.saveLogs();
    }
  }

  /** Ends the faults at the first violation, so that the logs end near its cause. */
  private void runPhases(
      String uri, String runDirectory, IncrementalFsck replication, Tasks.Task faultRound)
      throws IOException, InterruptedException {
    try (Workload workload =
        new Workload(
            options.workload, uri, options.clientSettings, runDirectory, recorder, errors)) {
      workload.startClients(options.progressTimeout);
      long faultDeadline = System.nanoTime() + options.duration.toNanos();
      while (System.nanoTime() - faultDeadline < 0
          && !checker.hasViolations()
          && errors.getCount() == 0) {
        errors.runTask("fault round", faultRound);
      }
      recorder.recordClusterEvent(new FaultsEnded());
      long progressDeadline = System.nanoTime() + options.progressTimeout.toNanos();
      workload.finishClients(progressDeadline);
      errors.runTask("fsck", () -> awaitCleanFsck(replication, progressDeadline));
      errors.getMessages().forEach(message -> recorder.recordEvent(new TaskFailed(message)));
      recorder.finishHistory();
    }
  }

  private void awaitCleanFsck(IncrementalFsck replication, long deadline)
      throws IOException, InterruptedException {
    while (true) {
      replication.suspectAllFiles();
      List<String> problems = replication.findProblems(MAX_FSCK_PROBLEM_COUNT);
      if (problems.isEmpty() || System.nanoTime() - deadline >= 0) {
        recorder.recordEvent(new FsckCompleted(problems));
        return;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static String formatUri(Collection<String> memberAddresses) {
    return "chainfs://" + String.join(",", memberAddresses);
  }
}
