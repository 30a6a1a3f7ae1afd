package io.chainfs.bench.chaos.history;

import static java.util.Objects.requireNonNull;

import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.RunEnded;
import io.chainfs.bench.chaos.history.Event.WriterEnded;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.support.ErrorLog;
import io.chainfs.bench.support.Tasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts the events of all threads in one order, and saves and checks them on its own thread.
 *
 * <p>The order of a write or flush matters only relative to the other events of its file and to
 * node outages. So writers only update counters, which become an event just before such an event.
 */
public final class Recorder {
  /** Recording blocks while this many entries wait for the file and the listener. */
  private static final int MAX_QUEUED_ENTRIES = 1 << 16;

  private final BlockingQueue<HistoryEntry> queue = new LinkedBlockingQueue<>();
  private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_ENTRIES);
  private final Map<String, List<WriterCounters>> writersByPath = new HashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final ErrorLog errors = new ErrorLog();
  private final Thread consumer;
  private boolean finished;

  public Recorder(HistoryFile file, Consumer<HistoryEntry> listener) {
    consumer = Tasks.startTask("history", errors, () -> consumeEntries(file, listener));
  }

  public long issueCallId() {
    return lastCallId.incrementAndGet();
  }

  /** Records an event whose order relative to writes and flushes is irrelevant. */
  public synchronized void recordEvent(Event event) {
    if (!finished) {
      queueCapacity.acquireUninterruptibly();
      queue.add(
          new HistoryEntry(startMillis + (System.nanoTime() - startNanos) / 1_000_000, event));
    }
  }

  /** Records an event after all earlier writes and flushes of {@code path}. */
  public synchronized void recordFileEvent(String path, Event event) {
    recordProgress(writersByPath.getOrDefault(path, List.of()));
    recordEvent(event);
  }

  /** Records an event after all earlier writes and flushes. */
  public synchronized void recordClusterEvent(Event event) {
    writersByPath.values().forEach(this::recordProgress);
    recordEvent(event);
  }

  public synchronized WriterCounters recordWriterOpened(FileCall call, long startOffset) {
    recordFileEvent(call.path(), new WriterOpened(call.callId(), startOffset));
    WriterCounters writer = new WriterCounters(call, startOffset);
    writersByPath.computeIfAbsent(call.path(), path -> new ArrayList<>()).add(writer);
    return writer;
  }

  public synchronized void recordWriterEnded(WriterCounters writer, @Nullable Failure failure) {
    FileCall call = writer.getOpenCall();
    recordFileEvent(call.path(), new WriterEnded(call.callId(), failure));
    requireNonNull(writersByPath.get(call.path())).remove(writer);
    writersByPath.remove(call.path(), List.of());
  }

  /** Ends the history and waits until it is written and checked. Later events are ignored. */
  public void finishHistory() throws IOException, InterruptedException {
    synchronized (this) {
      recordClusterEvent(new RunEnded());
      finished = true;
    }
    consumer.join();
    errors.throwFirstError();
  }

  private void recordProgress(List<WriterCounters> writers) {
    for (WriterCounters writer : writers) {
      Event progress = writer.pollProgress();
      if (progress != null) {
        recordEvent(progress);
      }
    }
  }

  /** Keeps draining the queue after an error, so that no recording thread blocks forever. */
  private void consumeEntries(HistoryFile file, Consumer<HistoryEntry> listener)
      throws InterruptedException {
    while (true) {
      HistoryEntry entry = queue.take();
      queueCapacity.release();
      errors.runTask("save the history", () -> file.appendEntry(entry));
      errors.runTask("check the history", () -> listener.accept(entry));
      if (entry.event() instanceof RunEnded) {
        return;
      }
    }
  }
}
