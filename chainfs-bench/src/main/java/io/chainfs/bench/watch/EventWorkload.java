package io.chainfs.bench.watch;

import io.chainfs.bench.support.CpuMeter;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Histograms;
import io.chainfs.bench.support.Report;
import io.chainfs.bench.support.Tasks;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsWatch;
import io.chainfs.client.WatchEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Creates directories at a fixed rate below 100 parents, which watchers observe. */
record EventWorkload(
    ChainFsClient client,
    Map<String, String> settings,
    String root,
    List<Long> serverPids,
    boolean wholeTree,
    ErrorLog errors) {
  private static final int PARENT_COUNT = 100;
  private static final int THREAD_COUNT = 64;
  private static final Duration EVENT_TIMEOUT = Duration.ofSeconds(30);

  Report measureEvents(int watcherCount, Supplier<Schedule> scheduleFactory)
      throws IOException, InterruptedException {
    Tasks.runSetup(PARENT_COUNT, THREAD_COUNT, index -> client.createDirectories(getParent(index)));
    String cursor = client.getWatchCursor();
    Schedule schedule = scheduleFactory.get();
    long[][] deliveryNanos = new long[watcherCount][schedule.totalCount()];
    List<Thread> watchers = new ArrayList<>();
    for (long[] delivered : deliveryNanos) {
      int watcherIndex = watchers.size();
      watchers.add(
          Tasks.startTask("watch", errors, () -> receiveEvents(watcherIndex, cursor, delivered)));
    }
    long[] returnNanos = new long[schedule.totalCount()];
    CpuMeter serverCpu = new CpuMeter(serverPids);
    Tasks.runSetup(
        schedule.totalCount(),
        THREAD_COUNT,
        index -> {
          schedule.waitUntilDue(index);
          client.createDirectory(getParent(index) + "/" + index, 0755);
          returnNanos[index] = System.nanoTime();
        });
    long cpuNanos = serverCpu.sampleNanos(serverPids);
    Tasks.joinThreads(watchers, System.nanoTime() + 2 * EVENT_TIMEOUT.toNanos(), errors);
    Histogram delivery = Histograms.createHistogram();
    Histogram lag = Histograms.createHistogram();
    for (long[] delivered : deliveryNanos) {
      schedule.recordLatencies(delivery, schedule::getDueNanos, delivered);
      schedule.recordLatencies(lag, index -> returnNanos[index], delivered);
    }
    return new Report()
        .put("watchers", watcherCount)
        .put("server_cpu_us_per_mutation", cpuNanos / 1e3 / schedule.totalCount())
        .putPercentiles(
            "mutation_latency_ms",
            schedule.recordLatencies(
                Histograms.createHistogram(), schedule::getDueNanos, returnNanos))
        .putPercentiles("delivery_latency_ms", delivery)
        .putPercentiles("delivery_lag_ms", lag);
  }

  /** Fails unless each event of the watcher's tree arrives once. */
  private void receiveEvents(int watcherIndex, String cursor, long[] deliveryNanos)
      throws IOException {
    String path = wholeTree ? root : getParent(watcherIndex);
    int remainingCount =
        wholeTree
            ? deliveryNanos.length
            : (deliveryNanos.length + PARENT_COUNT - 1 - watcherIndex % PARENT_COUNT)
                / PARENT_COUNT;
    try (ChainFsClient watcher = client.createSibling(settings);
        ChainFsWatch watch = watcher.watch(path, cursor)) {
      while (remainingCount > 0) {
        List<WatchEvent> events = watch.poll(EVENT_TIMEOUT);
        if (events.isEmpty()) {
          throw new IOException(remainingCount + " events of " + path + " are missing");
        }
        for (WatchEvent event : events) {
          int index = Integer.parseInt(event.path().substring(event.path().lastIndexOf('/') + 1));
          if (deliveryNanos[index] != 0 || !event.path().startsWith(path + "/")) {
            throw new IOException("the watch of " + path + " got the unexpected " + event);
          }
          deliveryNanos[index] = System.nanoTime();
          remainingCount--;
        }
      }
    }
  }

  private String getParent(int index) {
    return root + "/" + index % PARENT_COUNT;
  }
}
