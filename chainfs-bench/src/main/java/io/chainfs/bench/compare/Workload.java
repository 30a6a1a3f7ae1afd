package io.chainfs.bench.compare;

import io.chainfs.bench.fault.Fault;
import io.chainfs.bench.support.OptionValues;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.ParameterException;

/**
 * The arguments of a {@code bench} subcommand, starting with its name.
 *
 * @param faults the values of its {@code --fault} options, in chronological order
 */
record Workload(List<String> arguments, List<Fault> faults) {
  /** A figure in a workload's report, identified by its JSON pointer. */
  record Metric(String name, String pointer) {
    Metric(String pointer) {
      this(pointer.substring(1), pointer);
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
    List<Fault> faults;
    try {
      faults =
          Driver.createCommandLine()
              .parseArgs(arguments)
              .subcommand()
              .matchedOptionValue("--fault", List.of());
    } catch (ParameterException error) {
      throw new IllegalArgumentException(error.getMessage(), error);
    }
    faults.forEach(SignaledCluster::checkSupported);
    return new Workload(
        List.of(arguments), faults.stream().sorted(Comparator.comparing(Fault::time)).toList());
  }

  /** Returns this workload with more {@code --fault} options, if it is a log workload. */
  Workload withFaults(List<String> values) {
    return isWal()
        ? parse(
            this + values.stream().map(value -> " --fault=" + value).collect(Collectors.joining()))
        : this;
  }

  String getCommand() {
    return arguments.get(0);
  }

  boolean isWal() {
    return getCommand().equals("wal");
  }

  List<Metric> listMetrics() {
    List<Metric> metrics = new ArrayList<>();
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      String name =
          "%s@%dms/max_latency_ms"
              .formatted(OptionValues.formatEnum(fault.action()), fault.time().toMillis());
      metrics.add(new Metric(name, "/faults/" + index + "/max_latency_ms"));
    }
    METRIC_POINTERS
        .getOrDefault(getCommand(), List.of())
        .forEach(pointer -> metrics.add(new Metric(pointer)));
    return metrics;
  }

  @Override
  public String toString() {
    return String.join(" ", arguments);
  }
}
