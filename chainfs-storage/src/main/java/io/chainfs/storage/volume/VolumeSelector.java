package io.chainfs.storage.volume;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Chooses the volume of a new replica. */
public final class VolumeSelector {
  private static final int SLOW_LATENCY_RATIO = 4;

  /** A busy hard disk stays below this. */
  private static final Duration MIN_SLOW_LATENCY = Duration.ofMillis(100);

  private record Candidate(Volume volume, long availableBytes, long latencyNanos) {
    Candidate(Volume volume) {
      this(volume, volume.getAvailableBytes(), volume.getLatencyMeter().estimateLatencyNanos());
    }
  }

  private VolumeSelector() {}

  /**
   * Picks a volume with a probability proportional to its available space, but none that is much
   * slower than another one with space. Returns nothing if all are full.
   */
  public static Optional<Volume> chooseVolume(List<Volume> volumes, RandomGenerator random) {
    List<Candidate> usable =
        volumes.stream()
            .filter(volume -> !volume.isBlocked())
            .map(Candidate::new)
            .filter(volume -> volume.availableBytes > 0)
            .toList();
    long mostBytes = usable.stream().mapToLong(Candidate::availableBytes).max().orElse(0);
    // A nearly full volume is idle and therefore fast, but must not receive every replica.
    long lowestNanos =
        usable.stream()
            .filter(volume -> volume.availableBytes >= mostBytes / 16)
            .mapToLong(Candidate::latencyNanos)
            .min()
            .orElse(0);
    long maxNanos = Math.max(MIN_SLOW_LATENCY.toNanos(), SLOW_LATENCY_RATIO * lowestNanos);
    List<Candidate> fast =
        usable.stream().filter(volume -> volume.latencyNanos <= maxNanos).toList();
    long totalBytes = fast.stream().mapToLong(Candidate::availableBytes).sum();
    long remainingBytes = totalBytes == 0 ? 0 : random.nextLong(totalBytes);
    for (Candidate candidate : fast) {
      remainingBytes -= candidate.availableBytes;
      if (remainingBytes < 0) {
        return Optional.of(candidate.volume);
      }
    }
    return Optional.empty();
  }
}
