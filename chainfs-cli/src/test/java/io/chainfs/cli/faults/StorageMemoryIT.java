package io.chainfs.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class StorageMemoryIT {
  /** The launcher would refuse a cluster-wide cache size of 2 GiB on a host with 8 GiB. */
  private static final String BENCHMARK_COMMAND =
      """
      bench wal --storage-nodes 3 --set storage.shards=4 --set storage.journal.size=32MiB
      --set storage-0:storage.cache.size=2GiB --set storage-1:storage.cache.size=2GiB
      --set storage-2:storage.cache.size=2GiB --set storage.buffer.size=64MiB
      --set storage.transfer.buffer.size=32MiB --warmup 1s --duration 8s
      --writers 100 --record-size 4KiB --interval 20ms
      --stream-writers 8 --stream-readers 8 --stream-size 32MiB --temporary-directory""";

  @TempDir Path directory;

  /** With three nodes, the benchmark cannot finish if one of them exits. */
  @Test
  void defaultBuffersFitASmallLimitOfDirectMemory() throws IOException {
    CommandRunner runner =
        new CommandRunner(Map.of("CHAINFS_STORAGE_OPTS", "-XX:MaxDirectMemorySize=256m"));
    Object[] arguments =
        Stream.concat(Stream.of(BENCHMARK_COMMAND.split("\\s")), Stream.of(directory)).toArray();

    try (CommandRunner.Execution execution = runner.startCommand(arguments)) {
      CommandRunner.Result result = execution.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isZero();
    }
  }
}
