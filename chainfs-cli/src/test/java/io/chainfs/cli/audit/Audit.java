package io.chainfs.cli.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import io.chainfs.cli.audit.HistoryChecker.Outage;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The command line of the independent check. Faults come from outside; see
 * docs/internals/testing.md.
 *
 * <p>{@code record HISTORY URI WRITER_COUNT SECONDS} records a history, and {@code check HISTORY
 * OUTAGES} checks it. OUTAGES has one line {@code START END}, in Unix nanoseconds, per interval
 * with fewer than three storage nodes. Each fault must be shorter than the clients' timeouts of 60
 * s, and end before the load does. journal/independent-check.md lists the checks. System
 * properties:
 *
 * <ul>
 *   <li>audit.record.interval.millis: 5 by default.
 *   <li>audit.max.batch.records: makes late writers skip records.
 *   <li>audit.retained.bytes, audit.stream.bytes: the size of the kept logs and of the streamed
 *       file.
 *   <li>audit.stop.file: a file whose creation ends the load before SECONDS.
 *   <li>audit.tls.directory: an administrator's identity.
 *   <li>audit.gateways: the host:port of each gateway.
 * </ul>
 */
public final class Audit {
  /** The client of release 0.1.0 has no truncate, concat or lower bounds of lengths. */
  static final boolean USES_VERSION_1_API = Boolean.getBoolean("audit.version1.api");

  private Audit() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length == 5 && arguments[0].equals("record")) {
      System.exit(
          recordHistory(
              Path.of(arguments[1]),
              arguments[2],
              Integer.parseInt(arguments[3]),
              Duration.ofSeconds(Long.parseLong(arguments[4]))));
    } else if (arguments.length == 3 && arguments[0].equals("continue")) {
      List<Call> history = parseFile(arguments[1], Call::parseLine);
      try (Recorder recorder = new Recorder(Path.of(arguments[1]), StandardOpenOption.APPEND);
          ChainFsClient client = connectClient(arguments[2])) {
        Continuation.recordFinalState(history, recorder, client);
      }
      System.exit(0);
    } else if (arguments.length == 3 && arguments[0].equals("check")) {
      System.exit(
          checkHistory(
              parseFile(arguments[1], Call::parseLine),
              parseFile(arguments[2], Outage::parseLine)));
    }
    System.err.println("usage: Audit record HISTORY_FILE URI WRITER_COUNT SECONDS");
    System.err.println("       Audit continue HISTORY_FILE URI");
    System.err.println("       Audit check HISTORY_FILE OUTAGES_FILE");
    System.exit(2);
  }

  /** Connects with default settings, and with TLS if audit.tls.directory is set. */
  static ChainFsClient connectClient(String uri) throws IOException {
    return ChainFsClient.connect(
        uri, Map.of("tls.directory", System.getProperty("audit.tls.directory", "")));
  }

  private static int recordHistory(Path historyFile, String uri, int writerCount, Duration duration)
      throws InterruptedException {
    try (Recorder recorder = new Recorder(historyFile, StandardOpenOption.CREATE_NEW)) {
      Thread shutdownHook = new Thread(() -> abandonCalls(recorder));
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      try {
        new Workload(recorder, uri, writerCount).run(duration);
      } finally {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
      System.out.printf(
          "flushCount=%d writtenBytes=%d%n",
          recorder.flushCount.sum(), recorder.writtenBytes.sum());
      return 0;
    } catch (IOException | ExecutionException | TimeoutException e) {
      System.out.println("The run is incomplete: " + e);
      return 1;
    }
  }

  private static void abandonCalls(Recorder recorder) {
    try {
      recorder.abandonCalls();
    } catch (IOException e) {
      System.out.println("The history is incomplete: " + e);
    }
  }

  private static int checkHistory(List<Call> history, List<Outage> outages) {
    history.stream()
        .collect(
            groupingBy(
                call -> call.operation() + " " + call.outcome(),
                TreeMap::new,
                summarizingLong(Call::getDurationNanos)))
        .forEach(
            (kind, durations) ->
                System.out.printf(
                    "%-32s count=%-8d maxMillis=%d%n",
                    kind, durations.getCount(), durations.getMax() / 1_000_000));
    StallReport.findStalls(history).forEach(System.out::println);
    List<Violation> violations =
        HistoryChecker.findViolations(
            history, outages, Long.getLong("audit.monotonic.start.nanos", 0));
    violations.stream()
        .collect(groupingBy(Violation::check))
        .forEach(
            (check, group) -> {
              System.out.printf("%s count=%d%n", check, group.size());
              group.stream()
                  .limit(5)
                  .forEach(
                      violation ->
                          System.out.printf(
                              "  %.300s: %.300s%n", violation.call(), violation.reason()));
            });
    System.out.printf(
        "lineCount=%d outageCount=%d violationCount=%d%n",
        history.size(), outages.size(), violations.size());
    return violations.isEmpty() && !history.isEmpty() ? 0 : 1;
  }

  private static <T> List<T> parseFile(String path, Function<String, T> parser) throws IOException {
    try (Stream<String> lines = Files.lines(Path.of(path))) {
      return lines.map(parser).toList();
    }
  }
}
