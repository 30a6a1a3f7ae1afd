package io.chainfs.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random choices of a seeded run. */
public record Sampler(RandomGenerator random) {
  public boolean chooseBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T choose(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  /** Both bounds are inclusive. */
  public int chooseInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  /** Gives each order of magnitude the same probability. */
  public int chooseLogUniform(int minimum, int maximum) {
    return (int)
        Math.round(minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  /** Returns a log-uniform duration. */
  public Duration chooseMillis(int minimum, int maximum) {
    return Duration.ofNanos(1000L * chooseLogUniform(1000 * minimum, 1000 * maximum));
  }

  public <T> List<T> chooseSubset(List<T> candidates, double probability) {
    return candidates.stream().filter(candidate -> chooseBoolean(probability)).toList();
  }
}
