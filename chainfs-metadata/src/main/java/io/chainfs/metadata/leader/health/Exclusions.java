package io.chainfs.metadata.leader.health;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The nodes or links that were recently found slow. */
final class Exclusions<K> {
  private static final long MIN_DURATION_MILLIS = 10_000;
  private static final long MAX_DURATION_MILLIS = 320_000;

  /**
   * {@code delayMicros} is from the start of the exclusion, because the subject then loses its
   * load.
   */
  record Exclusion<K>(
      K subject, long delayMicros, String reason, long durationMillis, long endMillis) {}

  private final Map<K, Exclusion<K>> exclusions = new LinkedHashMap<>();

  /** Starts or extends an exclusion. One that soon follows another lasts twice as long. */
  void excludeSubject(K subject, long delayMicros, String reason, long nowMillis) {
    Exclusion<K> previous = exclusions.get(subject);
    long initialMicros = delayMicros;
    long durationMillis = MIN_DURATION_MILLIS;
    if (previous != null && previous.endMillis() > nowMillis) {
      initialMicros = previous.delayMicros();
      durationMillis = previous.durationMillis();
    } else if (previous != null) {
      durationMillis = Math.min(MAX_DURATION_MILLIS, 2 * previous.durationMillis());
    }
    exclusions.put(
        subject,
        new Exclusion<>(
            subject, initialMicros, reason, durationMillis, nowMillis + durationMillis));
  }

  /** Returns the current exclusions, longest delay first. */
  List<Exclusion<K>> listCurrent(long nowMillis) {
    exclusions
        .values()
        .removeIf(exclusion -> exclusion.endMillis() + MAX_DURATION_MILLIS < nowMillis);
    return exclusions.values().stream()
        .filter(exclusion -> exclusion.endMillis() > nowMillis)
        .sorted(Comparator.comparingLong(exclusion -> -exclusion.delayMicros()))
        .toList();
  }
}
