package io.chainfs.bench.support;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Thread utilities. Deadlines are {@link System#nanoTime} values. */
public final class Tasks {
  /** A blocking operation. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** A blocking operation on one of several items. */
  public interface IndexedTask {
    void run(int index) throws IOException, InterruptedException;
  }

  private Tasks() {}

  /** Runs {@code task} for each index below {@code taskCount} and records the failures. */
  public static void runParallel(
      String operation, int taskCount, int threadCount, ErrorLog errors, IndexedTask task)
      throws InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          while (true) {
            int index = nextIndex.getAndIncrement();
            if (index >= taskCount) {
              return;
            }
            errors.runTask(operation, () -> task.run(index));
          }
        };
    ThreadFactory factory = createDaemonFactory(operation);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < Math.min(taskCount, threadCount); index++) {
      threads.add(startThread(factory, worker));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** Like {@link #runParallel}, but starts no task after the first failure and throws it. */
  public static void runSetup(int taskCount, int threadCount, IndexedTask task)
      throws IOException, InterruptedException {
    ErrorLog errors = new ErrorLog();
    runParallel(
        "setup",
        taskCount,
        threadCount,
        errors,
        index -> {
          if (errors.getCount() == 0) {
            task.run(index);
          }
        });
    errors.throwFirstError();
  }

  /** Closes every resource, even if closing an earlier one fails. */
  public static void closeAll(Iterable<? extends Closeable> resources) throws IOException {
    ErrorLog errors = new ErrorLog();
    resources.forEach(resource -> errors.runTask("close", resource::close));
    errors.throwFirstError();
  }

  public static Thread startThread(ThreadFactory factory, Runnable task) {
    Thread thread = factory.newThread(task);
    thread.start();
    return thread;
  }

  /** Runs {@code task} on a new daemon thread and records its failure. */
  public static Thread startTask(String operation, ErrorLog errors, Task task) {
    return startThread(createDaemonFactory(operation), () -> errors.runTask(operation, task));
  }

  public static ThreadFactory createDaemonFactory(String name) {
    AtomicInteger nextIndex = new AtomicInteger();
    return task -> {
      Thread thread = new Thread(task, name + "-" + nextIndex.getAndIncrement());
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Uses reflection, because the sources compile for Java 17. */
  public static ThreadFactory createVirtualFactory() {
    try {
      Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
      return (ThreadFactory)
          Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
    } catch (ReflectiveOperationException error) {
      throw new IllegalArgumentException(
          "virtual threads require Java 21 or newer; this is Java " + Runtime.version().feature(),
          error);
    }
  }

  /** Records an error for each thread that is still running at {@code deadline}. */
  public static void joinThreads(List<Thread> threads, long deadline, ErrorLog errors)
      throws InterruptedException {
    for (Thread thread : threads) {
      TimeUnit.NANOSECONDS.timedJoin(thread, deadline - System.nanoTime());
      if (thread.isAlive()) {
        errors.addError("thread '" + thread.getName() + "' is still blocked at the drain timeout");
      }
    }
  }

  /** Unlike {@link Thread#sleep} on Java 17, does not round to milliseconds. */
  public static void sleepUntil(long deadline) throws InterruptedException {
    for (long now = System.nanoTime(); deadline - now > 0; now = System.nanoTime()) {
      LockSupport.parkNanos(deadline - now);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
