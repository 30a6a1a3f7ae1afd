package io.chainfs.bench.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** Sums one counter over processes that may exit or start between samples. Not thread-safe. */
public final class ProcessMeter {
  private final LongFunction<Optional<Long>> counterReader;
  private final Map<Long, Long> valueByPid = new HashMap<>();
  private final long initialTotal;

  private ProcessMeter(List<Long> pids, LongFunction<Optional<Long>> counterReader) {
    this.counterReader = counterReader;
    sampleProcesses(pids);
    initialTotal = computeTotal();
  }

  public static ProcessMeter forCpuNanos(List<Long> pids) {
    return new ProcessMeter(
        pids,
        pid ->
            ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(Duration::toNanos));
  }

  /** Counts {@code read_bytes} or {@code write_bytes}: the traffic with block devices. */
  public static ProcessMeter forDeviceBytes(List<Long> pids, String fieldName) {
    return new ProcessMeter(pids, pid -> readIoCounter(pid, fieldName + ": "));
  }

  public void sampleProcesses(List<Long> pids) {
    for (long pid : pids) {
      counterReader.apply(pid).ifPresent(value -> valueByPid.put(pid, value));
    }
  }

  /**
   * Returns the increase since construction, or NaN if no process could be sampled. An exited
   * process counts up to its last sample.
   */
  public double getIncrease() {
    return valueByPid.isEmpty() ? Double.NaN : (double) (computeTotal() - initialTotal);
  }

  private long computeTotal() {
    return valueByPid.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Optional<Long> readIoCounter(long pid, String prefix) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/io")).stream()
          .filter(line -> line.startsWith(prefix))
          .map(line -> Long.parseLong(line.substring(prefix.length())))
          .findFirst();
    } catch (IOException processExited) {
      return Optional.empty();
    }
  }
}
