package io.chainfs.bench.wal;

import io.chainfs.bench.Report;
import io.chainfs.bench.Target;
import io.chainfs.bench.support.ProcessMeter;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.support.Window;
import java.io.IOException;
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
  private static final int STEAL_COLUMN = 8;
  private static final double TICKS_PER_SECOND = 100;

  /** Blocks until the window ends. Samples periodically, because a fault may end a server. */
  static ResourceUsage measure(Window window, List<Long> clientPids, Target target)
      throws IOException, InterruptedException {
    List<Long> serverPids = target.listServerPids();
    ProcessMeter clientCpu = ProcessMeter.forCpuNanos(clientPids);
    ProcessMeter serverCpu = ProcessMeter.forCpuNanos(serverPids);
    ProcessMeter writtenBytes = ProcessMeter.forDeviceBytes(serverPids, "write_bytes");
    ProcessMeter readBytes = ProcessMeter.forDeviceBytes(serverPids, "read_bytes");
    double initialStealSeconds = readStealSeconds();
    while (!window.hasEnded()) {
      Tasks.sleepUntil(Math.min(window.end(), System.nanoTime() + SAMPLE_NANOS));
      clientCpu.sampleProcesses(clientPids);
      serverPids = target.listServerPids();
      for (ProcessMeter meter : List.of(serverCpu, writtenBytes, readBytes)) {
        meter.sampleProcesses(serverPids);
      }
    }
    return new ResourceUsage(
        clientCpu.getIncrease(),
        serverCpu.getIncrease(),
        writtenBytes.getIncrease(),
        readBytes.getIncrease(),
        readStealSeconds() - initialStealSeconds);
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

  /** Returns the time since boot for which this host's virtual CPUs waited for the hypervisor. */
  private static double readStealSeconds() throws IOException {
    Path file = Path.of("/proc/stat");
    return Files.exists(file)
        ? Long.parseLong(Files.readAllLines(file).get(0).split(" +", -1)[STEAL_COLUMN])
            / TICKS_PER_SECOND
        : Double.NaN;
  }
}
