package io.chainfs.bench.wal;

import static io.chainfs.bench.support.OptionValues.checkArgument;
import static io.chainfs.bench.support.OptionValues.checkPositive;
import static io.chainfs.bench.support.OptionValues.checkRange;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.fault.Fault;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.bench.support.OptionValues.DurationConverter;
import io.chainfs.bench.support.OptionValues.SizeConverter;
import io.chainfs.bench.support.Tasks;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench wal}. Worker processes receive a serialized copy. */
@SuppressWarnings("NullAway.Init") // picocli initializes the fields.
final class WalOptions implements Serializable {
  private static final long serialVersionUID = 1;
  private static final long DEFAULT_PREFILL_BLOCK_SIZE = 8 << 20;

  enum Mode {
    BLOCKING,
    VIRTUAL,
    ASYNC;

    @Override
    public String toString() {
      return OptionValues.formatEnum(this);
    }
  }

  enum Prefill {
    NONE,
    STAGGERED,
    FULL;

    @Override
    public String toString() {
      return OptionValues.formatEnum(this);
    }
  }

  @Option(
      names = "--writers",
      paramLabel = "COUNT",
      defaultValue = "200",
      description = "Log writers. The main job has 2000.")
  int writerCount;

  @Option(
      names = "--mode",
      defaultValue = "blocking",
      description =
          "blocking: a platform thread per writer; virtual: a virtual thread per writer (Java 21+); async: flushAsync from a few pacing threads.")
  Mode mode;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      defaultValue = "5ms",
      converter = DurationConverter.class,
      description = "Time between the records of one writer.")
  Duration interval;

  @Option(
      names = "--record-size",
      paramLabel = "SIZE[:WEIGHT],...",
      defaultValue = "300B",
      converter = RecordSizes.Converter.class,
      description = "One size, or a weighted mix such as 50B:900,4KiB:99,256KiB:1.")
  RecordSizes recordSizes;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "Time under load before the measurement.")
  Duration warmup;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "120s",
      converter = DurationConverter.class,
      description = "Length of the measurement. The default covers two rolls of each log.")
  Duration duration;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description = "Time after the measurement at which a blocked call counts as an error.")
  Duration drainTimeout;

  @Option(
      names = "--start-at",
      paramLabel = "INSTANT",
      description = "Start of the warm-up in ISO 8601, to align drivers on several machines.")
  @Nullable Instant startTime;

  @Option(
      names = "--processes",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "JVMs over which the writers are distributed.")
  int processCount;

  @Option(
      names = "--pacing-threads",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Threads per process in async mode; 0 selects one per 500 writers.")
  int pacingThreadCount;

  @Option(
      names = "--shared-client",
      description = "Use one client per process instead of one per writer.")
  boolean sharedClient;

  @Option(
      names = "--busy-writers",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Writers whose rate is multiplied by --busy-factor.")
  int busyWriterCount;

  @Option(
      names = "--busy-factor",
      paramLabel = "FACTOR",
      defaultValue = "100",
      description = "Rate multiplier of busy writers.")
  int busyFactor;

  @Option(
      names = "--idle-writers",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Writers that use --idle-interval.")
  int idleWriterCount;

  @Option(
      names = "--idle-interval",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "Time between the records of an idle writer.")
  Duration idleInterval;

  @Option(
      names = "--burst-factor",
      paramLabel = "FACTOR",
      defaultValue = "1",
      description = "Rate multiplier of all writers during a burst.")
  int burstFactor;

  @Option(
      names = "--burst-duration",
      paramLabel = "DURATION",
      defaultValue = "100ms",
      converter = DurationConverter.class,
      description = "Length of a burst.")
  Duration burstDuration;

  @Option(
      names = "--burst-period",
      paramLabel = "DURATION",
      defaultValue = "1s",
      converter = DurationConverter.class,
      description = "Time between the starts of two bursts.")
  Duration burstPeriod;

  @Option(
      names = "--roll-interval",
      paramLabel = "DURATION",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description =
          "Age at which a log is replaced, verified and deleted; 0s disables rolling. The first rolls are staggered from 0.5 to 1.5 intervals.")
  Duration rollInterval;

  @Option(names = "--roll-simultaneously", description = "Roll all logs at the same time.")
  boolean rollSimultaneously;

  @Option(
      names = "--block-size",
      paramLabel = "SIZE",
      defaultValue = "0B",
      converter = SizeConverter.class,
      description = "Block size of the files; 0B selects the cluster's, or 8MiB with --prefill.")
  long blockSize;

  @Option(
      names = "--prefill",
      defaultValue = "none",
      description =
          "Initial fill of the first block: none, staggered (uniform) or full (leaves space for the records of the run).")
  Prefill prefill;

  @Option(
      names = "--followers",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Readers that follow logs as they are written.")
  int followerCount;

  @Option(
      names = "--followed-writers",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Writers over which the followers are distributed; 0 selects all.")
  int followedWriterCount;

  @Option(
      names = "--stream-writers",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Concurrent writers of large files.")
  int streamWriterCount;

  @Option(
      names = "--stream-readers",
      paramLabel = "COUNT",
      defaultValue = "0",
      description = "Concurrent readers of large files.")
  int streamReaderCount;

  @Option(
      names = "--stream-size",
      paramLabel = "SIZE",
      defaultValue = "2GiB",
      converter = SizeConverter.class,
      description = "Size of a large file.")
  long streamSize;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      converter = Fault.Converter.class,
      description = Fault.OPTION_DESCRIPTION)
  List<Fault> faults = new ArrayList<>();

  @Option(names = "--plot", paramLabel = "FILE", description = "Write latency over time as SVG.")
  transient @Nullable Path plotFile;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write latency over time as CSV.")
  transient @Nullable Path timelineFile;

  @Option(
      names = "--histogram",
      paramLabel = "FILE",
      description = "Write the latencies in microseconds as an HdrHistogram log.")
  transient @Nullable Path histogramFile;

  @Option(
      names = "--explain-above",
      converter = DurationConverter.class,
      paramLabel = "DURATION",
      description = "Attribute the time in flushes that take longer than this to their causes.")
  @Nullable Duration slowFlushThreshold;

  void validate() {
    checkRange("--writers", writerCount, 1, 100_000);
    checkRange("--processes", processCount, 1, Math.min(writerCount, 2000));
    checkRange("--pacing-threads", pacingThreadCount, 0, 1024);
    checkRange("--busy-writers", busyWriterCount, 0, writerCount);
    checkRange("--idle-writers", idleWriterCount, 0, writerCount - busyWriterCount);
    checkRange("--busy-factor", busyFactor, 1, 1000);
    checkRange("--burst-factor", burstFactor, 1, 1000);
    checkRange("--followers", followerCount, 0, 10_000);
    checkRange("--followed-writers", followedWriterCount, 0, writerCount);
    checkRange("--stream-writers", streamWriterCount, 0, 1024);
    checkRange("--stream-readers", streamReaderCount, 0, 1024);
    checkRange("--stream-size", streamSize, 1, 1L << 40);
    checkPositive("--interval", interval);
    checkPositive("--idle-interval", idleInterval);
    checkPositive("--duration", duration);
    checkPositive("--drain-timeout", drainTimeout);
    checkArgument(
        burstDuration.compareTo(burstPeriod) < 0,
        "--burst-duration must be shorter than --burst-period");
    Fault.checkTimes(faults, duration);
    checkOutputFile("--plot", plotFile);
    checkOutputFile("--timeline", timelineFile);
    checkOutputFile("--histogram", histogramFile);
    if (mode == Mode.VIRTUAL) {
      Tasks.createVirtualFactory();
    }
  }

  /** Prefilling needs a known block size, so it never uses the cluster's default. */
  long getBlockSize() {
    return blockSize == BackendClient.DEFAULT_BLOCK_SIZE && prefill != Prefill.NONE
        ? DEFAULT_PREFILL_BLOCK_SIZE
        : blockSize;
  }

  int getFollowerCount(int writerIndex) {
    int followedCount = followedWriterCount == 0 ? writerCount : followedWriterCount;
    return writerIndex < followedCount
        ? (followerCount + followedCount - 1 - writerIndex) / followedCount
        : 0;
  }

  private static void checkOutputFile(String option, @Nullable Path file) {
    if (file != null) {
      checkArgument(
          !Files.isDirectory(file) && Files.isDirectory(file.toAbsolutePath().resolveSibling(".")),
          option + "=" + file + " is not a file in an existing directory");
    }
  }
}
