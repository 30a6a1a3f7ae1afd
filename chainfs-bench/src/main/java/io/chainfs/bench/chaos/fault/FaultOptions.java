package io.chainfs.bench.chaos.fault;

import io.chainfs.bench.support.OptionValues;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The command-line options that select the faults. */
public final class FaultOptions {
  /** Consecutive faults of this length stay below the clients' default timeouts. */
  private static final long MAX_FAULT_MILLIS = 20_000;

  static final class KindConverter extends OptionValues.Converter<FaultKind> {
    KindConverter() {
      super(text -> OptionValues.parseEnum(text, FaultKind.values()));
    }
  }

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      converter = KindConverter.class,
      description =
          "Any of kill, terminate, pause, partition, wipe, rollback, corrupt, outage and restart-cluster. Default: all.")
  @Nullable Set<FaultKind> kinds;

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      defaultValue = "5s",
      converter = OptionValues.DurationConverter.class,
      description = "A fault lasts a random time up to this duration.")
  Duration maxFaultDuration = Duration.ZERO;

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.NEVER,
      description = "Seed of the fault sequence. Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  public Set<FaultKind> getKinds() {
    return kinds == null ? EnumSet.allOf(FaultKind.class) : kinds;
  }

  public long getSeed() {
    return seed;
  }

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  public void validateValues() {
    OptionValues.checkRange(
        "--fault-duration in ms", maxFaultDuration.toMillis(), 1, MAX_FAULT_MILLIS);
  }
}
