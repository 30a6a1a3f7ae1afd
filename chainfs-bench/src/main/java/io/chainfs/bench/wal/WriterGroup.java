package io.chainfs.bench.wal;

import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;

/** The writers and followers of one process. The methods are called in declaration order. */
interface WriterGroup extends Closeable {
  long getPid();

  /** Returns when all clients are connected and all logs are created and prefilled. */
  void prepare() throws IOException, InterruptedException;

  /** Schedules the load. The time is a wall-clock time, so that processes can share it. */
  void start(Instant loadStart) throws IOException;

  /** Waits for the end of the load and for the verification of all logs. */
  WalResult awaitResult() throws IOException, InterruptedException;
}
