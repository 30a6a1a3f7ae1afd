package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.support.OptionValues;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The command-line options that size the workload. */
public final class WorkloadOptions {
  @Option(
      names = "--writers",
      paramLabel = "COUNT",
      description = "Log writers, each with its own client.")
  public int logWriterCount = 50;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "5ms",
      converter = OptionValues.DurationConverter.class,
      description = "Time between a log writer's flushes.")
  Duration flushInterval = Duration.ZERO;

  @Option(
      names = "--log-size",
      paramLabel = "SIZE",
      defaultValue = "2MiB",
      converter = OptionValues.SizeConverter.class,
      description = "A log rolls at a random length up to this size.")
  long maxLogBytes;

  @Option(
      names = "--bulk-writers",
      paramLabel = "COUNT",
      description = "Writers of streamed files.")
  int bulkWriterCount = 1;

  @Option(
      names = "--bulk-size",
      paramLabel = "SIZE",
      defaultValue = "32MiB",
      converter = OptionValues.SizeConverter.class,
      description = "A streamed file has a random length up to this size.")
  long maxBulkBytes;

  @Option(
      names = "--contended-files",
      paramLabel = "COUNT",
      description = "Files with three competing writers and a follower.")
  int contendedFileCount = 4;

  @Option(
      names = "--readers",
      paramLabel = "COUNT",
      description = "Readers, and as many replica auditors.")
  int readerCount = 4;

  @Option(names = "--followers", paramLabel = "COUNT", description = "Followers of open files.")
  int followerCount = 4;

  @Option(
      names = "--namespace-groups",
      paramLabel = "COUNT",
      description = "Pairs of directories, each with four clients of namespace operations.")
  int namespaceGroupCount = 2;

  @Option(
      names = "--mount",
      description = "Every second writer and reader uses a mount. Needs FUSE and python3.")
  boolean mount;

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  public void validateValues() {
    OptionValues.checkRange("--writers", logWriterCount, 0, 10_000);
    OptionValues.checkPositive("--interval", flushInterval);
    OptionValues.checkRange("--log-size", maxLogBytes, 1, 1L << 30);
    OptionValues.checkRange("--bulk-writers", bulkWriterCount, 0, 64);
    OptionValues.checkRange("--bulk-size", maxBulkBytes, 1, 4L << 30);
    OptionValues.checkRange("--contended-files", contendedFileCount, 0, 256);
    OptionValues.checkRange("--readers", readerCount, 0, 256);
    OptionValues.checkRange("--followers", followerCount, 0, 256);
    OptionValues.checkRange("--namespace-groups", namespaceGroupCount, 0, 64);
  }
}
