package io.chainfs.metadata.leader.lease;

import io.chainfs.protocol.message.OpenFileInfo;
import io.chainfs.protocol.message.RenewLeasesRequest;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.protocol.message.WriterStatistics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/** The host and flush statistics in each open file's last lease renewal. */
public final class WriterReports {
  private static final int MAX_HOST_LENGTH = 255;

  private record Report(String host, WriterStatistics statistics) {}

  private final Map<Long, Report> reportsByFileId = new LinkedHashMap<>();

  /** Returns the files with the longest flushes. */
  public List<Long> listSlowestFileIds(int limit) {
    Comparator<WriterStatistics> order =
        Comparator.comparingLong(WriterStatistics::getMaxFlushMicros);
    Queue<WriterStatistics> slowest = new PriorityQueue<>(order);
    for (Report report : reportsByFileId.values()) {
      if (report.statistics().getMaxFlushMicros() > 0) {
        slowest.add(report.statistics());
      }
      if (slowest.size() > limit) {
        slowest.remove();
      }
    }
    return slowest.stream().sorted(order.reversed()).map(WriterStatistics::getFileId).toList();
  }

  public OpenFileInfo.Builder describeWriter(long fileId) {
    Report report = reportsByFileId.get(fileId);
    if (report == null) {
      return OpenFileInfo.newBuilder().setAwaitsReport(true);
    }
    WriterStatistics statistics = report.statistics();
    return OpenFileInfo.newBuilder()
        .setHost(report.host())
        .setFlushesPerSecond(
            1000.0 * statistics.getFlushCount() / Math.max(1, statistics.getIntervalMillis()))
        .setMeanFlushMicros(statistics.getMeanFlushMicros())
        .setMaxFlushMicros(statistics.getMaxFlushMicros());
  }

  /** Ignores the files whose lease the caller does not hold. */
  void recordRenewal(RenewLeasesRequest request, Predicate<WriterHandle> isHeld) {
    String host =
        request.getHost().substring(0, Math.min(request.getHost().length(), MAX_HOST_LENGTH));
    Map<Long, WriterStatistics> statisticsByFileId = new HashMap<>();
    request
        .getStatisticsList()
        .forEach(statistics -> statisticsByFileId.put(statistics.getFileId(), statistics));
    for (WriterHandle handle : request.getHandlesList()) {
      if (isHeld.test(handle)) {
        reportsByFileId.put(
            handle.getFileId(),
            new Report(
                host,
                statisticsByFileId.getOrDefault(
                    handle.getFileId(), WriterStatistics.getDefaultInstance())));
      }
    }
  }

  void removeFile(long fileId) {
    reportsByFileId.remove(fileId);
  }
}
