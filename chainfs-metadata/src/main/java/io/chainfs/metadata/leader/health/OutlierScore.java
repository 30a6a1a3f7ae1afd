package io.chainfs.metadata.leader.health;

import java.util.List;

/**
 * The evidence that one node is slow: its time as an outlier in milliseconds, weighted by severity.
 * Healthy nodes are outliers in a fraction of their samples too, the background rate. The higher it
 * is, the faster the score decays and the more an eviction requires.
 */
final class OutlierScore {
  private static final double MIN_THRESHOLD = 4000;
  private static final double MAX_THRESHOLD = 32_000;
  private static final double THRESHOLD_PER_BACKGROUND_RATE = 300_000;
  private static final double ELEVATED_SCORE = 500;
  private static final double SEVERE_RATIO = 5;
  private static final double SEVERE_WEIGHT = 4;
  private static final double MIN_DECAY_WEIGHT = 0.1;

  /** Makes a node's score fall even if it has twice the background rate of severe samples. */
  private static final double DECAY_PER_BACKGROUND_RATE = 3 * SEVERE_WEIGHT;

  private static final double RATE_WINDOW_MILLIS = 60_000;

  /** Consecutive outliers that are less likely than this need only the minimum threshold. */
  private static final double MAX_STREAK_PROBABILITY = 1e-9;

  private double score;
  private double outlierRate;
  private int streakLength;

  /** Returns the mean outlier rate without the highest quarter, which may be slow nodes. */
  static double estimateBackgroundRate(List<OutlierScore> scores) {
    return scores.stream()
        .mapToDouble(score -> score.outlierRate)
        .sorted()
        .limit(scores.size() * 3L / 4)
        .average()
        .orElse(0);
  }

  void addNormalSample(long sampleMillis, double backgroundRate) {
    score =
        Math.max(
            0,
            score - (MIN_DECAY_WEIGHT + DECAY_PER_BACKGROUND_RATE * backgroundRate) * sampleMillis);
    outlierRate -= outlierRate * sampleMillis / RATE_WINDOW_MILLIS;
    streakLength = 0;
  }

  /** Adds a sample that is {@code ratio} times the median. */
  void addOutlierSample(long sampleMillis, double ratio, double backgroundRate) {
    score =
        Math.min(
            getThreshold(backgroundRate),
            score + (ratio > SEVERE_RATIO ? SEVERE_WEIGHT : 1) * sampleMillis);
    outlierRate += (1 - outlierRate) * sampleMillis / RATE_WINDOW_MILLIS;
    streakLength++;
  }

  boolean isElevated() {
    return score > ELEVATED_SCORE;
  }

  boolean isSignificant(double backgroundRate) {
    boolean unlikelyStreak = StrictMath.pow(backgroundRate, streakLength) < MAX_STREAK_PROBABILITY;
    return score >= (unlikelyStreak ? MIN_THRESHOLD : getThreshold(backgroundRate));
  }

  private static double getThreshold(double backgroundRate) {
    return Math.min(MAX_THRESHOLD, MIN_THRESHOLD + THRESHOLD_PER_BACKGROUND_RATE * backgroundRate);
  }
}
