package io.chainfs.bench;

import picocli.CommandLine.Command;

/** The parent of the load generator commands. */
@Command(name = "bench", description = "Generate load, measure it and verify every byte.")
public final class BenchCommand {
  private final ClusterLauncher launcher;

  public BenchCommand(ClusterLauncher launcher) {
    this.launcher = launcher;
  }

  public ClusterLauncher getLauncher() {
    return launcher;
  }
}
