package io.chainfs.bench.compare;

import io.chainfs.bench.support.OptionValues;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ParameterException;

/** The arguments of a {@code bench} subcommand, starting with its name. */
record Workload(List<String> arguments) {
  /** A figure in a workload's report, identified by its JSON pointer. */
  record Metric(String pointer) {
    String getName() {
      return pointer.substring(1);
    }

    /** Returns the factor by which {@code baseline} is better than {@code other}. */
    double computeAdvantage(double baseline, double other) {
      return pointer.endsWith("_per_s") ? baseline / other : other / baseline;
    }
  }

  static final class Converter extends OptionValues.Converter<Workload> {
    Converter() {
      super(Workload::parse);
    }
  }

  private static final Map<String, List<String>> METRIC_POINTERS =
      Map.of(
          "wal",
          List.of(
              "/flushes_per_s",
              "/records_per_s",
              "/latency_ms/p50",
              "/latency_ms/p99",
              "/latency_ms/p99.9",
              "/worst_writer_p99_ms",
              "/cpu_us_per_flush/total",
              "/device_bytes_per_replica_byte/written"),
          "stream",
          List.of("/write/mb_per_s", "/read/mb_per_s", "/positioned_read/operations_per_s"),
          "metadata",
          List.of(
              "/create/operations_per_s",
              "/stat/operations_per_s",
              "/read/operations_per_s",
              "/lease_recovery/files_1/total_ms",
              "/lease_recovery/files_200/total_ms",
              "/lease_recovery/files_2000/total_ms"));

  static Workload parse(String text) {
    String[] arguments = text.strip().split("\\s+", -1);
    OptionValues.checkArgument(
        METRIC_POINTERS.containsKey(arguments[0]),
        "'" + text + "' does not start with wal, stream or metadata");
    try {
      Driver.createCommandLine().parseArgs(arguments);
    } catch (ParameterException error) {
      throw new IllegalArgumentException(error.getMessage(), error);
    }
    return new Workload(List.of(arguments));
  }

  String getCommand() {
    return arguments.get(0);
  }

  boolean isWal() {
    return getCommand().equals("wal");
  }

  List<Metric> listMetrics() {
    return METRIC_POINTERS.getOrDefault(getCommand(), List.of()).stream().map(Metric::new).toList();
  }

  @Override
  public String toString() {
    return String.join(" ", arguments);
  }
}
