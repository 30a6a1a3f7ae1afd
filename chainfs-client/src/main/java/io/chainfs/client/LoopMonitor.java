package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Fails the operations whose timeouts can no longer expire, because of a terminated event loop or
 * an {@link Error}.
 */
final class LoopMonitor {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Map<Object, Operation> operations = new ConcurrentHashMap<>();

  private record Operation(
      EventLoop loop, Runnable progressCheck, Consumer<ChainFsException> failureHandler) {}

  static {
    Thread thread = new Thread(LoopMonitor::runChecks, "chainfs-client-monitor");
    thread.setDaemon(true);
    thread.start();
  }

  private LoopMonitor() {}

  /** Initializes this class, which cannot be done once the heap is full. */
  static void startThread() {}

  /**
   * Runs {@code progressCheck} once per second. Calls {@code failureHandler}, which must complete
   * {@code result}, if {@code loop} ends first.
   */
  @SuppressWarnings("CollectionUndefinedEquality")
  static void watchOperation(
      EventLoop loop,
      CompletableFuture<?> result,
      Runnable progressCheck,
      Consumer<ChainFsException> failureHandler) {
    operations.put(result, new Operation(loop, progressCheck, failureHandler));
    result.whenComplete((value, error) -> operations.remove(result));
  }

  private static void runChecks() {
    while (true) {
      LockSupport.parkNanos(INTERVAL_NANOS);
      try {
        LoopCalls.checkTimeouts();
        operations.values().forEach(LoopMonitor::checkOperation);
      } catch (OutOfMemoryError e) {
        // The next check repeats the work. An executor would cancel it instead.
      }
    }
  }

  private static void checkOperation(Operation operation) {
    try {
      operation.loop().execute(() -> {});
      operation.progressCheck().run();
    } catch (RejectedExecutionException e) {
      operation.failureHandler().accept(Errors.createTerminationError(e));
    }
  }
}
