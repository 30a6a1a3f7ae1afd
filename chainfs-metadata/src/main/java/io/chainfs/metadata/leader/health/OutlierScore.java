package io.chainfs.metadata.leader.health;

import io.chainfs.metadata.leader.health.LatencyComparison.Excess;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The evidence that one node is slow in one measurement: its time as an outlier in milliseconds,
 * weighted by severity. Healthy nodes are outliers in a fraction of their samples too, the
 * background rate. The higher it is, the faster the score decays and the more an eviction requires.
 */
final class OutlierScore {
  private static final double MIN_THRESHOLD = 4000;
  private static final double MAX_THRESHOLD = 32_000;
  private static final double THRESHOLD_PER_BACKGROUND_RATE = 300_000;
  private static final double ELEVATED_SCORE = 500;
  private static final double SEVERE_WEIGHT = 4;
  private static final double MIN_DECAY_WEIGHT = 0.1;

  /** Makes a node's score fall even if it has twice the background rate of severe samples. */
  private static final double DECAY_PER_BACKGROUND_RATE = 3 * SEVERE_WEIGHT;

  private static final double RATE_WINDOW_MILLIS = 60_000;

  /** Consecutive outliers that are less likely than this need only the minimum threshold. */
  private static final double MAX_STREAK_PROBABILITY = 1e-9;

  private double score;
  private double outlierRate;
  private double severeRate;
  private double streakScore;
  private double streakProbability = 1;
  private double observedMillis;

  /** The fractions of healthy nodes' samples that are outliers and severe outliers. */
  record Background(double outlierRate, double severeRate) {}

  static Background estimateBackground(List<OutlierScore> scores) {
    return new Background(
        getTrimmedMean(scores, score -> score.outlierRate),
        getTrimmedMean(scores, score -> score.severeRate));
  }

  /** Adds a sample, which is normal if {@code excess} is null. */
  void addSample(long sampleMillis, @Nullable Excess excess, Background background) {
    boolean severe = excess != null && excess.isSevere();
    // A shorter window at first, because rates that rose slowly from 0 would hide start-up noise.
    observedMillis = Math.min(RATE_WINDOW_MILLIS, observedMillis + sampleMillis);
    double sampleWeight = sampleMillis / Math.max(1, observedMillis);
    outlierRate += ((excess == null ? 0 : 1) - outlierRate) * sampleWeight;
    severeRate += ((severe ? 1 : 0) - severeRate) * sampleWeight;
    if (excess == null) {
      double decayWeight = MIN_DECAY_WEIGHT + DECAY_PER_BACKGROUND_RATE * background.outlierRate();
      score = Math.max(0, score - decayWeight * sampleMillis);
      streakProbability = 1;
      streakScore = 0;
    } else {
      double increase = (severe ? SEVERE_WEIGHT : 1) * sampleMillis;
      score = Math.min(getThreshold(background), score + increase);
      streakProbability *= severe ? background.severeRate() : background.outlierRate();
      streakScore += increase;
    }
  }

  /** Discards the evidence, but not the rates. */
  void reset() {
    score = 0;
    streakScore = 0;
    streakProbability = 1;
  }

  boolean isElevated() {
    return score > ELEVATED_SCORE;
  }

  /** Returns whether one more severe sample could make the score significant. */
  boolean isNearThreshold(long sampleMillis) {
    return streakScore + SEVERE_WEIGHT * sampleMillis >= MIN_THRESHOLD;
  }

  boolean isSignificant(Background background) {
    return score >= getThreshold(background)
        || (streakScore >= MIN_THRESHOLD && streakProbability < MAX_STREAK_PROBABILITY);
  }

  private static double getThreshold(Background background) {
    return Math.min(
        MAX_THRESHOLD, MIN_THRESHOLD + THRESHOLD_PER_BACKGROUND_RATE * background.outlierRate());
  }

  /** Returns the mean without the highest quarter, which may be slow nodes. */
  private static double getTrimmedMean(
      List<OutlierScore> scores, ToDoubleFunction<OutlierScore> rate) {
    return scores.stream()
        .mapToDouble(rate)
        .sorted()
        .limit(scores.size() * 3L / 4)
        .average()
        .orElse(0);
  }
}
