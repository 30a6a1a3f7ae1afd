package io.chainfs.bench.wal;

import io.chainfs.bench.support.CpuMeter;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import io.chainfs.bench.workload.Target;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** CPU time and device traffic in a window. The servers' values are NaN if none is on this host. */
record ResourceUsage(
    double clientCpuNanos,
    double serverCpuNanos,
    double deviceWrittenBytes,
    double deviceReadBytes,
    double stealSeconds) {
  private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int READ_SECTORS_COLUMN = 2;
  private static final int WRITTEN_SECTORS_COLUMN = 6;
  private static final double SECTOR_BYTES = 512;
  private static final int STEAL_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  /** Blocks until the window ends. Samples periodically, because a fault may end a server. */
  static ResourceUsage measure(Window window, List<Long> clientPids, Target target)
      throws IOException, InterruptedException {
    List<Long> serverPids = target.listServerPids();
    CpuMeter clientCpu = new CpuMeter(clientPids);
    CpuMeter serverCpu = new CpuMeter(serverPids);
    double initialWrittenBytes = readDeviceBytes(WRITTEN_SECTORS_COLUMN);
    double initialReadBytes = readDeviceBytes(READ_SECTORS_COLUMN);
    double initialStealSeconds = readStealSeconds();
    double clientNanos = 0;
    double serverNanos = 0;
    while (!window.hasEnded()) {
      Tasks.sleepUntil(Math.min(window.end(), System.nanoTime() + SAMPLE_NANOS));
      clientNanos = clientCpu.sampleNanos(clientPids);
      serverNanos = serverCpu.sampleNanos(target.listServerPids());
    }
    double stealSeconds = readStealSeconds() - initialStealSeconds;
    return serverPids.isEmpty()
        ? new ResourceUsage(clientNanos, Double.NaN, Double.NaN, Double.NaN, stealSeconds)
        : new ResourceUsage(
            clientNanos,
            serverNanos,
            readDeviceBytes(WRITTEN_SECTORS_COLUMN) - initialWrittenBytes,
            readDeviceBytes(READ_SECTORS_COLUMN) - initialReadBytes,
            stealSeconds);
  }

  void addFiguresTo(Report report, WalResult result, Window window) {
    double replicaBytes = (double) Target.REPLICA_COUNT * result.byteCount;
    report
        .put("cpu_us_per_flush", createCpuReport(1e3 * result.flushCount))
        .put("cpu_cores", createCpuReport(1e9 * window.getSeconds()))
        .put("steal_cores", stealSeconds / window.getSeconds())
        .put(
            "device_bytes_per_replica_byte",
            new Report()
                .put("written", deviceWrittenBytes / replicaBytes)
                .put("read", deviceReadBytes / replicaBytes));
  }

  private Report createCpuReport(double divisor) {
    return new Report()
        .put("client", clientCpuNanos / divisor)
        .put("servers", serverCpuNanos / divisor)
        .put("total", (clientCpuNanos + serverCpuNanos) / divisor);
  }

  /**
   * Sums a counter of this host's physical block devices. The counters of a process would charge a
   * whole large folio for each small buffered write.
   */
  private static double readDeviceBytes(int column) throws IOException {
    Path directory = Path.of("/sys/block");
    if (!Files.exists(directory)) {
      return Double.NaN;
    }
    long sectorCount = 0;
    try (DirectoryStream<Path> devices =
        Files.newDirectoryStream(directory, device -> Files.exists(device.resolve("device")))) {
      for (Path device : devices) {
        sectorCount += readColumn(device.resolve("stat"), column);
      }
    }
    return sectorCount * SECTOR_BYTES;
  }

  private static long readColumn(Path file, int column) throws IOException {
    return Long.parseLong(Files.readAllLines(file).get(0).strip().split(" +", -1)[column]);
  }

  /** Returns the time since boot for which this host's virtual CPUs waited for the hypervisor. */
  private static double readStealSeconds() throws IOException {
    Path file = Path.of("/proc/stat");
    return Files.exists(file) ? readColumn(file, STEAL_COLUMN) / TICKS_PER_SECOND : Double.NaN;
  }
}
