package io.chainfs.simulation.workload;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.Sampler;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.History;
import io.chainfs.transport.simulation.SimulatedProcess;
import io.chainfs.transport.simulation.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An application that runs one session after another inside one client process. */
abstract class Actor {
  final ClientHost host;
  final Simulation simulation;
  final Sampler sampler;
  final History history;

  private final Workload workload;
  private final SimulatedProcess process;
  private boolean stopped;

  Actor(Workload workload, ClientHost host) {
    this.workload = workload;
    this.host = host;
    this.simulation = workload.simulation;
    this.sampler = workload.sampler;
    this.history = workload.history;
    this.process = host.getProcess();
  }

  /** The future fails only for a bug in the workload. */
  abstract CompletableFuture<?> runSession();

  void runSessions() {
    stopped |= isStopping();
    if (!stopped) {
      sleepMillis(1, 500)
          .thenCompose(elapsed -> runSession())
          .whenComplete(
              (result, error) -> {
                if (error == null) {
                  runSessions();
                } else {
                  history.abortRun(new AssertionError("a session of " + host + " failed", error));
                }
              });
    }
  }

  boolean isStopping() {
    return workload.isStopping();
  }

  boolean hasStopped() {
    return stopped || !process.isRunning();
  }

  CompletableFuture<Void> sleepMillis(int minimum, int maximum) {
    return process
        .getEventLoop()
        .sleep(sampler.chooseMillis(minimum, maximum).plus(workload.getRemainingSuspension()));
  }

  /** Prefers recent files, so that readers and competing writers meet the running writers. */
  Optional<FileRecord> chooseFile() {
    List<FileRecord> files = history.listExistingFiles();
    return files.isEmpty()
        ? Optional.empty()
        : Optional.of(files.get(files.size() - sampler.chooseLogUniform(1, files.size())));
  }

  /** Passes a failure of {@code call} to the invariants, which decide whether it is acceptable. */
  CompletableFuture<?> recordFailure(FileRecord file, CompletableFuture<?> call) {
    return call.exceptionally(
        error -> {
          history.publish(listener -> listener.onCallFailed(file, ChainFsException.from(error)));
          return null;
        });
  }

  @Override
  public String toString() {
    return host.getName();
  }
}
