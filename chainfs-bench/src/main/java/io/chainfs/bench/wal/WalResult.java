package io.chainfs.bench.wal;

import io.chainfs.bench.backend.RecoveryEvent;
import io.chainfs.bench.explain.Explanation;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Histograms;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;

/** The measurements of one or more processes, in a form that merges without loss. */
final class WalResult implements Serializable {
  private static final long serialVersionUID = 1;

  final Histogram recordLatency = Histograms.createHistogram();
  final Histogram flushLatency = Histograms.createHistogram();
  final Histogram followerLatency = Histograms.createHistogram();
  final List<RecoveryEvent> recoveries = new ArrayList<>();
  final ErrorLog errors = new ErrorLog();
  final Timeline timeline;
  final Explanation explanation = new Explanation();
  long maxDriverPauseNanos;
  long totalDriverPauseNanos;
  long worstWriterP99Micros;
  long flushCount;
  long recordCount;
  long byteCount;
  long rollCount;
  long wastedReplacementCount;
  long verifiedBytes;

  WalResult(Duration duration) {
    timeline = new Timeline(duration);
  }

  void addAll(WalResult other) {
    recordLatency.add(other.recordLatency);
    flushLatency.add(other.flushLatency);
    followerLatency.add(other.followerLatency);
    recoveries.addAll(other.recoveries);
    errors.addAll(other.errors);
    timeline.addAll(other.timeline);
    worstWriterP99Micros = Math.max(worstWriterP99Micros, other.worstWriterP99Micros);
    explanation.addAll(other.explanation);
    maxDriverPauseNanos = Math.max(maxDriverPauseNanos, other.maxDriverPauseNanos);
    totalDriverPauseNanos += other.totalDriverPauseNanos;
    flushCount += other.flushCount;
    recordCount += other.recordCount;
    byteCount += other.byteCount;
    wastedReplacementCount += other.wastedReplacementCount;
    rollCount += other.rollCount;
    verifiedBytes += other.verifiedBytes;
  }
}
