package io.chainfs.bench;

import io.chainfs.bench.compare.CompareCommand;
import io.chainfs.bench.compare.PeerCommand;
import io.chainfs.bench.metadata.MetadataCommand;
import io.chainfs.bench.stream.StreamCommand;
import io.chainfs.bench.support.ClusterLauncher;
import io.chainfs.bench.wal.WalCommand;
import io.chainfs.bench.watch.WatchCommand;
import picocli.CommandLine.Command;

/** The parent of the load generator commands. */
@Command(
    name = "bench",
    description = "Generate load, measure it and verify every byte.",
    subcommands = {
      WalCommand.class,
      StreamCommand.class,
      MetadataCommand.class,
      WatchCommand.class,
      CompareCommand.class,
      PeerCommand.class
    })
public final class BenchCommand implements ClusterLauncher.Provider {
  private final ClusterLauncher launcher;

  public BenchCommand(ClusterLauncher launcher) {
    this.launcher = launcher;
  }

  @Override
  public ClusterLauncher getLauncher() {
    return launcher;
  }
}
