package io.chainfs.metadata.scale;

import io.chainfs.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Repeats a call on an event loop and records its latencies. */
final class CallLoop {
  private final EventLoop loop;
  private final Supplier<CompletableFuture<?>> call;
  private final Duration delay;
  private final long startNanos;
  private final LongStream.Builder latencies = LongStream.builder();
  private final CompletableFuture<String> summary = new CompletableFuture<>();
  private int callerCount;
  private boolean stopped;

  /** Starts {@code callerCount} callers, each of which waits for {@code delay} between calls. */
  CallLoop(EventLoop loop, int callerCount, Duration delay, Supplier<CompletableFuture<?>> call) {
    this.loop = loop;
    this.callerCount = callerCount;
    this.delay = delay;
    this.call = call;
    startNanos = loop.nanoTime();
    for (int index = 0; index < callerCount; index++) {
      loop.execute(this::startCall);
    }
  }

  /** Runs on the loop. Completes with the summary, or fails with the first error of a call. */
  CompletableFuture<String> stop() {
    stopped = true;
    return summary;
  }

  private void startCall() {
    long callNanos = loop.nanoTime();
    call.get()
        .whenComplete(
            (result, error) -> {
              latencies.add(loop.nanoTime() - callNanos);
              if (error != null) {
                summary.completeExceptionally(error);
              } else if (!stopped) {
                loop.schedule(delay, this::startCall);
              } else if (--callerCount == 0) {
                summary.complete(formatSummary());
              }
            });
  }

  private String formatSummary() {
    double seconds = (loop.nanoTime() - startNanos) / 1e9;
    long[] sorted = latencies.build().sorted().toArray();
    return "%.0f/s, p50 %.2f ms, p99 %.2f ms, max %.0f ms"
        .formatted(
            sorted.length / seconds,
            sorted[sorted.length / 2] / 1e6,
            sorted[(int) (sorted.length * 0.99)] / 1e6,
            sorted[sorted.length - 1] / 1e6);
  }
}
