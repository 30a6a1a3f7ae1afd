package io.chainfs.bench.chaos;

import io.chainfs.bench.chaos.fault.FaultOptions;
import io.chainfs.bench.chaos.workload.WorkloadOptions;
import io.chainfs.bench.support.OptionValues;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options of a run. */
final class ChaosOptions {
  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "60s",
      converter = OptionValues.DurationConverter.class,
      description = "The period of load and faults.")
  Duration duration = Duration.ZERO;

  @Option(
      names = "--progress-timeout",
      paramLabel = "DURATION",
      defaultValue = "180s",
      converter = OptionValues.DurationConverter.class,
      description = "Time after the faults for all calls, reads and repairs to complete.")
  Duration progressTimeout = Duration.ZERO;

  @Option(
      names = "--lease-timeout",
      paramLabel = "DURATION",
      defaultValue = "60s",
      converter = OptionValues.DurationConverter.class,
      description = "The cluster's lease.timeout.")
  Duration leaseTimeout = Duration.ZERO;

  @Option(names = "--client-set", paramLabel = "KEY=VALUE", description = "A client setting.")
  Map<String, String> clientSettings = new LinkedHashMap<>();

  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin FaultOptions faults = new FaultOptions();

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  void validateValues() {
    OptionValues.checkPositive("--duration", duration);
    OptionValues.checkPositive("--progress-timeout", progressTimeout);
    OptionValues.checkPositive("--lease-timeout", leaseTimeout);
    workload.validateValues();
    faults.validateValues();
  }
}
