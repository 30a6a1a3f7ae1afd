package io.chainfs.client;

import io.chainfs.client.internal.write.PipelineRecoveryTimeline.Phase;
import io.chainfs.client.internal.write.RecoveryReport;
import io.chainfs.client.internal.write.WriteStatistics;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the flushes and recoveries of one client. Thread-safe. */
final class ClientStatistics implements WriteStatistics {
  private static final Logger logger = LoggerFactory.getLogger(ClientStatistics.class);

  /** A bucket's index is its latency in microseconds as a floating-point number. */
  private static final int MANTISSA_BITS = 3;

  private static final long MAX_LATENCY_MICROS = (1L << 37) - 1;

  private final AtomicLongArray flushCounts =
      new AtomicLongArray(toBucketIndex(MAX_LATENCY_MICROS) + 1);
  private final AtomicLong recoveryCount = new AtomicLong();
  private final AtomicLong wastedReplacementCount = new AtomicLong();
  private volatile Consumer<PipelineRecovery> recoveryListener = recovery -> {};

  ClientMetrics getMetrics() {
    Map<Duration, Long> buckets = new HashMap<>();
    for (int index = 0; index < flushCounts.length(); index++) {
      buckets.put(Duration.ofNanos(1000 * toLowerBoundMicros(index + 1)), flushCounts.get(index));
    }
    return new ClientMetrics(
        new LatencyHistogram(buckets), recoveryCount.get(), wastedReplacementCount.get());
  }

  void setRecoveryListener(Consumer<PipelineRecovery> listener) {
    recoveryListener = listener;
  }

  @Override
  public void recordFlush(long latencyMicros) {
    flushCounts.incrementAndGet(toBucketIndex(Math.min(MAX_LATENCY_MICROS, latencyMicros)));
  }

  @Override
  public void recordWastedReplacement() {
    wastedReplacementCount.incrementAndGet();
  }

  @Override
  public void logRecovery(String path, RecoveryReport recovery) {
    if (logger.isInfoEnabled()) {
      logger.info("{}", formatRecovery(path, recovery));
    }
  }

  static String formatRecovery(String path, RecoveryReport recovery) {
    return "path="
        + URLEncoder.encode(path, StandardCharsets.UTF_8).replace("%2F", "/")
        + " "
        + convertRecovery(recovery);
  }

  @Override
  public void recordRecovery(RecoveryReport recovery) {
    recoveryCount.incrementAndGet();
    try {
      recoveryListener.accept(convertRecovery(recovery));
    } catch (Throwable e) {
      logger.warn("The pipeline recovery listener failed", e);
    }
  }

  private static PipelineRecovery convertRecovery(RecoveryReport report) {
    return new PipelineRecovery(
        report.oldPipeline().getBlockId(),
        report.oldPipeline().getStamp(),
        report.newPipeline().getStamp(),
        report.blamedAddress(),
        report.cause(),
        report.planned(),
        /* continued= */ false,
        report.attemptCount(),
        report.getDuration(Phase.DETECTION),
        report.getDuration(Phase.STAMP),
        report.getDuration(Phase.COPY),
        report.getDuration(Phase.COMMIT),
        report.getDuration(Phase.RESEND));
  }

  private static int toBucketIndex(long micros) {
    int exponent = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(micros) - MANTISSA_BITS);
    return (exponent << MANTISSA_BITS) + (int) (micros >> exponent);
  }

  private static long toLowerBoundMicros(int bucketIndex) {
    int exponent = Math.max(0, (bucketIndex >> MANTISSA_BITS) - 1);
    return (long) (bucketIndex - (exponent << MANTISSA_BITS)) << exponent;
  }
}
