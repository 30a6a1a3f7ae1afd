package io.chainfs.storage.replica;

import io.chainfs.config.Settings;
import io.chainfs.storage.disk.Disk;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The dependencies of a store. The journal disk may also be a data disk. */
record StoreEnvironment(
    EventLoop loop,
    ByteBufAllocator allocator,
    Disk journalDisk,
    List<Disk> dataDisks,
    Settings settings,
    MeterRegistry meters) {

  void attachDisks() {
    streamDisks().forEach(disk -> disk.attach(loop));
  }

  CompletableFuture<Void> closeDisks() {
    return CompletableFuture.allOf(
        streamDisks().map(Disk::close).toArray(CompletableFuture<?>[]::new));
  }

  private Stream<Disk> streamDisks() {
    return Stream.concat(Stream.of(journalDisk), dataDisks.stream()).distinct();
  }
}
