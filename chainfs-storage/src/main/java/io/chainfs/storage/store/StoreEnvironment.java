package io.chainfs.storage.store;

import io.chainfs.config.Settings;
import io.chainfs.storage.disk.Disk;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What the stores of a node are opened from. The journal disk may also be a data disk. */
record StoreEnvironment(
    ByteBufAllocator allocator,
    Disk journalDisk,
    List<Disk> dataDisks,
    Settings settings,
    MeterRegistry meters) {
  CompletableFuture<Void> closeDisks() {
    return CompletableFuture.allOf(
        Stream.concat(Stream.of(journalDisk), dataDisks.stream())
            .distinct()
            .map(Disk::close)
            .toArray(CompletableFuture<?>[]::new));
  }
}
