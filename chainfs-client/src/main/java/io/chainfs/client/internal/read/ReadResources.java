package io.chainfs.client.internal.read;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** What the readers of many clients share. */
public final class ReadResources {
  private final ReadAheadBudget readAheadBudget;
  private final Executor checksumExecutor;

  /**
   * @param readAheadPermits one permit per byte that a stream holds beyond its caller's request
   * @param checksumExecutor verifies large reads, which would otherwise occupy the event loop
   */
  public ReadResources(Semaphore readAheadPermits, Executor checksumExecutor) {
    readAheadBudget = new ReadAheadBudget(readAheadPermits);
    this.checksumExecutor = checksumExecutor;
  }

  ReadAheadBudget readAheadBudget() {
    return readAheadBudget;
  }

  public Executor checksumExecutor() {
    return checksumExecutor;
  }
}
