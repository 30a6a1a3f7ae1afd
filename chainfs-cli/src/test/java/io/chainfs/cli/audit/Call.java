package io.chainfs.cli.audit;

import java.util.List;

/**
 * One line of a history.
 *
 * @param subject the first path of a file, or the directory of a namespace call
 * @param writerId 1 to 255 within a file, or 0 for a call without a writer
 * @param startNanos Unix time, advanced by the recorder's monotonic clock
 * @param outcome {@link #OK}, {@link #PENDING}, an error code, or an exception's class name
 */
record Call(
    Operation operation,
    String subject,
    int writerId,
    long startNanos,
    long endNanos,
    String outcome,
    long length,
    String detail) {
  static final String OK = "OK";
  static final String PENDING = "PENDING";

  /** The outcome of a call that was running when the recorder was stopped on purpose. */
  static final String ABANDONED = "ABANDONED";

  /** The detail of a directory entry that declares that its length may omit flushed bytes. */
  static final String LOWER_BOUND = "open lower-bound";

  static Call parseLine(String line) {
    String[] fields = line.split(" ", 8);
    return new Call(
        Operation.valueOf(fields[0]),
        fields[1].intern(),
        Integer.parseInt(fields[2]),
        Long.parseLong(fields[3]),
        Long.parseLong(fields[4]),
        fields[5].intern(),
        Long.parseLong(fields[6]),
        fields.length == 8 ? fields[7] : "");
  }

  boolean isSuccessful() {
    return outcome.equals(OK);
  }

  boolean hasFailed() {
    return !isSuccessful() && !outcome.equals(PENDING) && !outcome.equals(ABANDONED);
  }

  boolean isBefore(Call other) {
    return endNanos < other.startNanos;
  }

  long getDurationNanos() {
    return endNanos - startNanos;
  }

  List<String> splitDetail() {
    return detail.isEmpty() ? List.of() : List.of(detail.split(" "));
  }

  List<Run> parseRuns() {
    return splitDetail().stream().map(Run::parseRun).toList();
  }

  @Override
  public String toString() {
    return "%s %s %d %d %d %s %d %s"
        .formatted(operation, subject, writerId, startNanos, endNanos, outcome, length, detail);
  }
}
