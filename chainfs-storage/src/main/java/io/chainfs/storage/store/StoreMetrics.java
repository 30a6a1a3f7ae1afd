package io.chainfs.storage.store;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The gauges of one shard. The event loop publishes their values, and any thread reads them. */
final class StoreMetrics {
  private final MeterRegistry meters;
  private final Tags tags;
  private final List<Runnable> updates = new ArrayList<>();

  StoreMetrics(MeterRegistry meters, int shardIndex) {
    this.meters = meters;
    tags = Tags.of("shard", Integer.toString(shardIndex));
  }

  void addGauge(String name, LongSupplier source) {
    AtomicLong value = new AtomicLong();
    meters.gauge(name, tags, value);
    updates.add(() -> value.set(source.getAsLong()));
  }

  void publishValues() {
    updates.forEach(Runnable::run);
  }
}
