package io.chainfs.bench.support;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the CPU time of processes that may exit or start between samples. Not thread-safe. */
public final class CpuMeter {
  private final Map<Long, Long> nanosByPid = new HashMap<>();
  private final long initialNanos;

  public CpuMeter(List<Long> pids) {
    initialNanos = sampleTotalNanos(pids);
  }

  /** Returns the CPU time since construction. An exited process counts up to its last sample. */
  public long sampleNanos(List<Long> pids) {
    return sampleTotalNanos(pids) - initialNanos;
  }

  private long sampleTotalNanos(List<Long> pids) {
    for (long pid : pids) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(duration -> nanosByPid.put(pid, duration.toNanos()));
    }
    return nanosByPid.values().stream().mapToLong(Long::longValue).sum();
  }
}
