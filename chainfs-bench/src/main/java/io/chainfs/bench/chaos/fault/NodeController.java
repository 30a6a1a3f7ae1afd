package io.chainfs.bench.chaos.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.FaultInjected;
import io.chainfs.bench.chaos.history.Event.NodeFailed;
import io.chainfs.bench.chaos.history.Event.NodeResuming;
import io.chainfs.bench.chaos.history.Event.NodeStopped;
import io.chainfs.bench.chaos.history.Recorder;
import io.chainfs.bench.support.ClusterControl;
import io.chainfs.bench.support.ClusterControl.Node;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Stops and starts nodes, and records when they certainly execute nothing. Thread-safe. */
public final class NodeController {
  private final ClusterControl cluster;
  private final Recorder recorder;
  private final Path logDirectory;

  /** Nodes with corrupted files, which may therefore exit or refuse to start. */
  private final Set<String> corruptedNodes = ConcurrentHashMap.newKeySet();

  /** Nodes whose next start may wait for an operator. */
  private final Set<String> wipedNodes = ConcurrentHashMap.newKeySet();

  public NodeController(ClusterControl cluster, Recorder recorder, Path logDirectory) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.logDirectory = logDirectory;
  }

  /** Copies the logs of all nodes out of the temporary cluster. */
  public void saveLogs() throws IOException {
    for (Node node : cluster.listNodes()) {
      saveLogs(node, node.name());
    }
  }

  void killNode(Node node) throws IOException {
    cluster.killNode(node.name());
    recorder.recordClusterEvent(new NodeStopped(node.name(), node.role()));
  }

  void terminateNode(Node node) throws IOException {
    cluster.terminateNode(node.name());
    recorder.recordClusterEvent(new NodeStopped(node.name(), node.role()));
  }

  void pauseNode(Node node) throws IOException, InterruptedException {
    cluster.pauseNode(node.name());
    // SIGSTOP is asynchronous, and a thread first completes its disk I/O.
    while (hasRunningThread(node.pid())) {
      Thread.sleep(1);
    }
    recorder.recordClusterEvent(new NodeStopped(node.name(), node.role()));
  }

  void resumeNode(Node node) throws IOException {
    recorder.recordClusterEvent(new NodeResuming(node.name()));
    cluster.resumeNode(node.name());
  }

  void startNode(Node node) throws IOException {
    recorder.recordClusterEvent(new NodeResuming(node.name()));
    cluster.startNode(node.name());
  }

  void wipeDisk(Node node) throws IOException {
    DataDirectories.deleteContents(node.dataDirectory());
    wipedNodes.add(node.name());
    corruptedNodes.remove(node.name());
  }

  void corruptDisk(Node node, Random random) throws IOException {
    corruptedNodes.add(node.name());
    DataDirectories.corruptFiles(node.dataDirectory(), random);
    recorder.recordEvent(new Event.DiskDamaged(node.address()));
  }

  /**
   * Waits until every node serves. A corrupted node that has exited gets an empty disk, as it would
   * from an operator. Any other failure is recorded as a violation.
   */
  void awaitAllReady() throws IOException {
    for (Node node : cluster.listNodes()) {
      try {
        awaitReady(node);
      } catch (IOException e) {
        saveLogs(node, node.name() + "-failed-" + System.currentTimeMillis());
        if (corruptedNodes.contains(node.name()) && !isRunning(node)) {
          recorder.recordEvent(new FaultInjected("replace-disk", String.valueOf(e.getMessage())));
          wipeDisk(node);
        } else {
          recorder.recordEvent(new NodeFailed(node.name(), String.valueOf(e.getMessage())));
          killNode(node);
        }
        startNode(node);
        awaitReady(node);
      }
    }
  }

  /** A node whose disk no fault has touched must not wait. */
  private void awaitReady(Node node) throws IOException {
    if (wipedNodes.remove(node.name()) || corruptedNodes.contains(node.name())) {
      cluster.acceptDirectories(node.name());
    } else {
      cluster.awaitNodeReady(node.name());
    }
  }

  private boolean isRunning(Node node) throws IOException {
    return cluster.listNodes().stream()
        .anyMatch(current -> current.name().equals(node.name()) && current.running());
  }

  private void saveLogs(Node node, String directoryName) throws IOException {
    Path destination = Files.createDirectories(logDirectory.resolve(directoryName));
    try (DirectoryStream<Path> logs =
        Files.newDirectoryStream(requireNonNull(node.dataDirectory().getParent()), "*.log*")) {
      for (Path log : logs) {
        Files.copy(
            log, destination.resolve(log.getFileName()), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private static boolean hasRunningThread(long pid) throws IOException {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
      for (Path thread : threads) {
        try {
          if (!new String(Files.readAllBytes(thread.resolve("stat")), UTF_8).contains(") T ")) {
            return true;
          }
        } catch (IOException threadExited) {
          return true;
        }
      }
    }
    return false;
  }
}
