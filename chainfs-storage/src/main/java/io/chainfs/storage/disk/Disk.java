package io.chainfs.storage.disk;

import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking file operations on one directory, off the event loop. Tasks may run concurrently
 * and in any order, so callers order dependent tasks themselves. Thread-safe.
 */
public interface Disk {
  /** The alignment of synchronous writes, and the largest unit that a power loss may tear. */
  int PAGE_BYTES = 4096;

  /** A task never waits for the tasks of another queue. */
  enum Queue {
    LOG,
    WRITE,
    READ
  }

  /** A unit of work, which may be submitted again once it has completed. */
  interface Task {
    /** Runs on an I/O thread. An unchecked exception is rethrown on the event loop. */
    void run(Directory directory) throws IOException;

    /** Runs on the event loop, with the exception of {@link #run} if there was one. */
    void complete(@Nullable IOException error);
  }

  /** The blocking part of a task with a result. */
  interface Operation<T> {
    T run(Directory directory) throws IOException;
  }

  /** Returns the name for logs and error messages. */
  String getName();

  /** Gives {@link Queue#LOG} one thread for each log. */
  void setLogCount(int logCount);

  /** Returns a zeroed buffer for {@link Directory.Mode#SYNCHRONOUS} writes. Thread-safe. */
  ByteBuffer allocateAlignedBuffer(int capacity);

  /** Returns the schedule of a {@link Directory.Location#deviceId}. */
  default DeviceSchedule openSchedule(String deviceId) {
    return new DeviceSchedule();
  }

  /** The task completes on {@code loop}. */
  void submit(EventLoop loop, Queue queue, Task task);

  /** Submits an operation. The future fails with the operation's own exception. */
  default <T> CompletableFuture<T> call(EventLoop loop, Queue queue, Operation<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    submit(
        loop,
        queue,
        new Task() {
          private @Nullable T result;

          @Override
          public void run(Directory directory) throws IOException {
            result = operation.run(directory);
          }

          @Override
          public void complete(@Nullable IOException error) {
            if (error == null) {
              future.complete(result);
            } else {
              future.completeExceptionally(error);
            }
          }
        });
    return future;
  }

  /** Waits for the submitted tasks, then releases locks and threads. Completes on any loop. */
  CompletableFuture<Void> close();
}
