package io.chainfs.cli;

import io.chainfs.bench.support.Report;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints the result of {@link DemoCommand}. */
final class DemoSummary {
  private DemoSummary() {}

  /** Prints the main figures, or the complete {@code report} if it contains an error. */
  static void printSummary(Report report, PrintWriter output) {
    output.println();
    if (report.hasViolations()) {
      report.printText(output);
      output.printf("%nFAILED: see the errors above.%n");
      return;
    }
    output.printf(
        Locale.ROOT,
        """
        Flushes      %,.0f per second, each synced on three nodes
        Latency      p50 %.1f ms, p99 %.1f ms, from the time a record was due
        Stream       %,.0f MB/s written beside the logs
        Killed node  %,.0f pipelines rebuilt; the longest flush took %,.0f ms

        OK: no writer saw an error, and all %,.0f MB were read back and verified.
        """,
        report.getNumber("/flushes_per_s"),
        report.getNumber("/latency_ms/p50"),
        report.getNumber("/latency_ms/p99"),
        report.getNumber("/stream_write_mb_per_s"),
        report.getNumber("/recoveries/count"),
        report.getNumber("/longest_stall_ms"),
        report.getNumber("/verified_bytes") / 1e6);
  }
}
