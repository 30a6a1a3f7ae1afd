package io.chainfs.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** A log writer, a follower, and a standby that takes over the log after the writer crashes. */
public final class LogExample {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

  private LogExample() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 1) {
      System.err.println("usage: LogExample chainfs://host:port");
      System.exit(2);
    }
    runExample(arguments[0], "/examples/" + UUID.randomUUID() + ".log", System.out);
  }

  static void runExample(String uri, String path, OutputStream followerOutput) throws Exception {
    // Each client has its own identity and leases, as if it were a separate process.
    try (ChainFsClient primary = ChainFsClient.connect(uri);
        ChainFsClient standby = ChainFsClient.connect(uri);
        ChainFsClient reader = ChainFsClient.connect(uri)) {
      ChainFsOutputStream log = primary.create(path);
      AtomicBoolean finished = new AtomicBoolean();
      FutureTask<Long> follower =
          new FutureTask<>(() -> followLog(reader, path, followerOutput, finished::get));
      new Thread(follower, "follower").start();

      writeRecords(log, "primary");
      log.abort(); // Like a crash: the file stays open and keeps its lease.

      standby.recoverLease(path); // Fences the old writer and keeps every flushed record.
      try (ChainFsOutputStream continuedLog = standby.append(path)) {
        writeRecords(continuedLog, "standby");
      }

      finished.set(true);
      follower.get();
      standby.delete(path);
    }
  }

  private static void writeRecords(ChainFsOutputStream log, String writerName) throws IOException {
    for (int index = 0; index < 3; index++) {
      log.write((writerName + " record " + index + "\n").getBytes(UTF_8));
      log.flush(); // The record is now on stable storage on three machines.
    }
  }

  /** Copies the log to {@code output} as it grows, and returns its final length. */
  private static long followLog(
      ChainFsClient client, String path, OutputStream output, BooleanSupplier finished)
      throws IOException {
    try (ChainFsInputStream log = client.open(path)) {
      while (!finished.getAsBoolean() || log.getPosition() < log.refreshLength()) {
        if (log.awaitData(IDLE_TIMEOUT)) {
          log.transferTo(output);
        }
      }
      return log.getPosition();
    }
  }
}
