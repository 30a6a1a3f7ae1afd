package io.chainfs.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Identifies one Linux process, even after a reboot or the reuse of its PID. */
record ProcessIdentity(long pid, long startTicks, String bootId) {
  // Indexes into the fields of proc_pid_stat(5) that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;

  /** Returns the identity of the process that has {@code pid} now, unless it has exited. */
  static Optional<ProcessIdentity> find(long pid) throws IOException {
    String[] fields = readStatFields(pid).orElse(null);
    if (fields == null) {
      return Optional.empty();
    }
    // A zombie holds its ports and file locks until its last other thread has exited.
    if (fields[STATE_INDEX].equals("Z") && Long.parseLong(fields[THREAD_COUNT_INDEX]) <= 1) {
      return Optional.empty();
    }
    String bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
    return Optional.of(new ProcessIdentity(pid, Long.parseLong(fields[START_TICKS_INDEX]), bootId));
  }

  /** Returns the process that {@code file} records, if it is still running. */
  static Optional<ProcessIdentity> findRecorded(Path file) throws IOException {
    // A power loss can leave the file empty or truncated, but then the process is gone too.
    String record = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    String pid = record.split(" ", 2)[0];
    return pid.matches("\\d{1,10}")
        ? find(Long.parseLong(pid)).filter(identity -> identity.formatRecord().equals(record))
        : Optional.empty();
  }

  /** Returns whether the process with {@code pid} is stopped by a signal or has exited. */
  static boolean isStopped(long pid) throws IOException {
    return readStatFields(pid).map(fields -> fields[STATE_INDEX].matches("[TtZ]")).orElse(true);
  }

  void writeRecord(Path file) throws IOException {
    Files.writeString(file, formatRecord());
  }

  private static Optional<String[]> readStatFields(long pid) throws IOException {
    Path statFile = Path.of("/proc", Long.toString(pid), "stat");
    String stat;
    try {
      stat = Files.readString(statFile, ISO_8859_1);
    } catch (IOException e) {
      if (Files.exists(statFile)) {
        throw e;
      }
      return Optional.empty();
    }
    return Optional.of(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1));
  }

  private String formatRecord() {
    return pid + " " + startTicks + " " + bootId + "\n";
  }
}
