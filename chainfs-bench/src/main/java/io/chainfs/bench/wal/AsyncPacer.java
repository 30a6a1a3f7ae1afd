package io.chainfs.bench.wal;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jctools.queues.atomic.MpscAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Drives many writers from the thread that constructs it, with asynchronous flushes.
 *
 * <p>A writer stays in the timer queue while its flush is outstanding, so a flush that returns
 * before the next record is due needs no handoff. Batches never start in a completion callback,
 * because a write may block and the callback runs on the client's event loop.
 */
final class AsyncPacer {
  private static final long STOP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A wake-up costs more than a flush, so a thread with many writers handles several per tick. */
  private static final long TICK_NANOS_PER_WRITER = 400;

  private static final long MAX_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private enum State {
    IDLE,
    FLUSHING,
    /** The next record became due during the flush. The completion requeues the writer. */
    OVERDUE
  }

  private final Thread thread = Thread.currentThread();
  private final List<LogWriter> writers;
  private final Queue<Entry> timerQueue =
      new PriorityQueue<>(Comparator.comparingLong(entry -> entry.dueTime));
  private final Queue<Entry> completedQueue;
  private final long tickNanos;
  private volatile long wakeTime = System.nanoTime();

  AsyncPacer(List<LogWriter> writers) {
    this.writers = writers;
    tickNanos = Math.min(MAX_TICK_NANOS, TICK_NANOS_PER_WRITER * writers.size());
    completedQueue = new MpscAtomicArrayQueue<>(Math.max(2, writers.size()));
  }

  /** Returns when all writers have stopped. */
  void run() {
    writers.forEach(writer -> scheduleEntry(new Entry(writer)));
    int stoppedCount = 0;
    while (stoppedCount < writers.size()) {
      for (Entry entry = completedQueue.poll(); entry != null; entry = completedQueue.poll()) {
        timerQueue.add(entry);
      }
      long now = System.nanoTime();
      Entry first = timerQueue.peek();
      if (first != null && first.dueTime <= now) {
        startBatch(timerQueue.remove(), now);
      } else if (writers.get(stoppedCount).isStopped()) {
        stoppedCount++;
      } else {
        parkUntil(Math.min(now + STOP_POLL_NANOS, first == null ? Long.MAX_VALUE : first.dueTime));
      }
    }
  }

  private void parkUntil(long deadline) {
    long now = System.nanoTime();
    long time = Math.max(deadline, now + tickNanos);
    wakeTime = time;
    if (completedQueue.isEmpty()) {
      LockSupport.parkNanos(time - now);
    }
  }

  private void startBatch(Entry entry, long now) {
    if (entry.state.compareAndSet(State.FLUSHING, State.OVERDUE) || entry.writer.isStopped()) {
      return;
    }
    entry.state.set(State.FLUSHING);
    try {
      entry.writer.writeBatch(now).flushAsync().whenComplete(entry);
      scheduleEntry(entry);
    } catch (IOException | RuntimeException error) {
      entry.writer.fail(error);
    }
  }

  private void scheduleEntry(Entry entry) {
    entry.dueTime = entry.writer.getNextDueTime();
    timerQueue.add(entry);
  }

  /** The pacing state of one writer and its reusable completion callback. */
  private final class Entry implements BiConsumer<@Nullable Object, @Nullable Throwable> {
    final LogWriter writer;
    final AtomicReference<State> state = new AtomicReference<>(State.IDLE);
    long dueTime;

    Entry(LogWriter writer) {
      this.writer = writer;
    }

    @Override
    public void accept(@Nullable Object result, @Nullable Throwable error) {
      long now = System.nanoTime();
      if (error == null) {
        writer.completeBatch(now);
      } else {
        writer.fail(error);
      }
      if (state.getAndSet(State.IDLE) == State.OVERDUE) {
        completedQueue.add(this);
        if (wakeTime - now > tickNanos) {
          LockSupport.unpark(thread);
        }
      }
    }
  }
}
