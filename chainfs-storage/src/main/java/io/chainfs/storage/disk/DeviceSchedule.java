package io.chainfs.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Assigns consecutive time slots to the background operations of one device, so that they do not
 * reach it in bursts. The only state is the end of the last slot, on the host's monotonic clock.
 * Nothing is held, so a process that stops delays no other. Thread-safe.
 */
public final class DeviceSchedule {
  /** Beyond this wait, slots overlap. It also bounds the effect of a wrong stored value. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ByteBuffer memory;

  /** Creates a schedule that no other process shares. */
  public DeviceSchedule() {
    this(ByteBuffer.allocateDirect(Long.BYTES));
  }

  private DeviceSchedule(ByteBuffer memory) {
    this.memory = memory;
  }

  /** Opens the schedule of all processes that map {@code file}, which is created if absent. */
  static DeviceSchedule mapFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      if (channel.size() < Long.BYTES) {
        // A store to a hole of a full tmpfs would raise SIGBUS, so the page is allocated here.
        channel.write(ByteBuffer.allocate(Long.BYTES), 0);
      }
      return new DeviceSchedule(channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES));
    }
  }

  /** Returns the start of the reserved slot, which is not before {@code nowNanos}. */
  public long reserveSlot(long nowNanos, long durationNanos) {
    while (true) {
      long endNanos = (long) LONG_VIEW.getVolatile(memory, 0);
      long startNanos = nowNanos + Math.max(0, Math.min(MAX_WAIT_NANOS, endNanos - nowNanos));
      if (LONG_VIEW.compareAndSet(memory, 0, endNanos, startNanos + durationNanos)) {
        return startNanos;
      }
    }
  }
}
