package io.chainfs.metadata.service.runtime;

import static io.chainfs.protocol.message.ErrorCode.OVERLOADED;

import io.chainfs.protocol.ChainFsException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The meters of the front end. They outlive a leadership. */
public final class ServiceMetrics {
  private final Timer applyTimer;
  private final Timer commitTimer;
  private final Counter commandCounter;
  private final MeterRegistry registry;

  public ServiceMetrics(MeterRegistry registry) {
    this.registry = registry;
    // An alert on a rate misses the first increment of a counter that did not exist before.
    for (RequestClass requestClass : RequestClass.values()) {
      getRejectionCounter(requestClass);
    }
    applyTimer =
        Timer.builder("chainfs.metadata.entry.apply")
            .description("Time to apply a log entry")
            .register(registry);
    commitTimer =
        Timer.builder("chainfs.metadata.entry.commit")
            .description("Time from appending a log entry until it is applied")
            .register(registry);
    commandCounter =
        Counter.builder("chainfs.metadata.commands")
            .description("Applied commands")
            .register(registry);
  }

  public void recordApply(int commandCount, long durationNanos) {
    commandCounter.increment(commandCount);
    applyTimer.record(durationNanos, TimeUnit.NANOSECONDS);
  }

  public void recordCommit(long durationNanos) {
    commitTimer.record(durationNanos, TimeUnit.NANOSECONDS);
  }

  /** Counts a request that a full queue refuses, and returns its failed future. */
  public <T> CompletableFuture<T> rejectRequest(RequestClass requestClass) {
    getRejectionCounter(requestClass).increment();
    return CompletableFuture.failedFuture(
        new ChainFsException(
            OVERLOADED, "the metadata queue of requestClass=" + requestClass + " is full"));
  }

  private Counter getRejectionCounter(RequestClass requestClass) {
    return registry.counter("chainfs.metadata.requests.rejected", "class", requestClass.name());
  }
}
