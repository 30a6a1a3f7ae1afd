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
 * reach it in bursts, and holds the share of time that they may take. Each floor has a sequence of
 * slots of its own. Times are on the host's monotonic clock. Nothing is held, so a process that
 * stops delays no other. Thread-safe.
 */
public final class DeviceSchedule {
  /** The slots of different resources may overlap. */
  public enum Resource {
    DEVICE(0),
    /** Copies bytes from the page cache. */
    PROCESSOR(8);

    /** The position of the end of the last slot. */
    private final int offset;

    Resource(int offset) {
      this.offset = offset;
    }
  }

  /** Beyond this wait, slots overlap. It also bounds the effect of a wrong stored value. */
  public static final long MAX_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  /** Background work never stops. */
  private static final double MIN_SHARE = 0.03;

  public static final double INITIAL_SHARE = 0.25;

  /** A share of 1 keeps one task running on the device. */
  private static final double MAX_SHARE = 4;

  private static final int SHARE_OFFSET = 16;
  private static final int ADJUSTMENT_TIME_OFFSET = 24;
  private static final int FLOORS_OFFSET = 32;
  private static final int STATE_BYTES = 256;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ByteBuffer memory;

  /** Creates a schedule that no other process shares. */
  public DeviceSchedule() {
    this(ByteBuffer.allocateDirect(STATE_BYTES));
  }

  private DeviceSchedule(ByteBuffer memory) {
    this.memory = memory;
  }

  /** Opens the schedule of all processes that map {@code file}, which is created if absent. */
  static DeviceSchedule mapFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      if (channel.size() < STATE_BYTES) {
        // A store to a hole of a full tmpfs would raise SIGBUS, so the page is allocated here.
        channel.write(ByteBuffer.allocate(STATE_BYTES), 0);
      }
      return new DeviceSchedule(channel.map(FileChannel.MapMode.READ_WRITE, 0, STATE_BYTES));
    }
  }

  /** Returns the start of the reserved slot, which is not before {@code nowNanos}. */
  public long reserveSlot(Resource resource, long nowNanos, long durationNanos) {
    return reserveSlotAt(resource.offset, nowNanos, durationNanos);
  }

  /** Like {@link #reserveSlot}, for a {@code floorIndex} from 0 to 27. */
  public long reserveFloorSlot(int floorIndex, long nowNanos, long durationNanos) {
    return reserveSlotAt(FLOORS_OFFSET + Long.BYTES * floorIndex, nowNanos, durationNanos);
  }

  private long reserveSlotAt(int offset, long nowNanos, long durationNanos) {
    while (true) {
      long endNanos = getLong(offset);
      long startNanos = nowNanos + Math.max(0, Math.min(MAX_WAIT_NANOS, endNanos - nowNanos));
      if (LONG_VIEW.compareAndSet(memory, offset, endNanos, startNanos + durationNanos)) {
        return startNanos;
      }
    }
  }

  public boolean hasSlotEndingAfter(long timeNanos) {
    return getLong(Resource.DEVICE.offset) - timeNanos > 0
        || getLong(Resource.PROCESSOR.offset) - timeNanos > 0;
  }

  public double getShare() {
    double share = Double.longBitsToDouble(getLong(SHARE_OFFSET));
    return share >= MIN_SHARE && share <= MAX_SHARE ? share : INITIAL_SHARE;
  }

  /**
   * Multiplies the share by a {@code factor} that applies to the last {@code intervalNanos}. The
   * part of that interval for which another process has already adjusted the share does not count,
   * so the share changes at the same speed for any number of processes. Of two simultaneous calls,
   * one may be lost.
   */
  public void scaleShare(double factor, long nowNanos, long intervalNanos) {
    long previousNanos = (long) LONG_VIEW.getAndSet(memory, ADJUSTMENT_TIME_OFFSET, nowNanos);
    double exponent = Math.max(0, Math.min(1, (double) (nowNanos - previousNanos) / intervalNanos));
    double share = getShare() * StrictMath.pow(factor, exponent);
    double boundedShare = Math.max(MIN_SHARE, Math.min(MAX_SHARE, share));
    LONG_VIEW.setVolatile(memory, SHARE_OFFSET, Double.doubleToLongBits(boundedShare));
  }

  private long getLong(int offset) {
    return (long) LONG_VIEW.getVolatile(memory, offset);
  }
}
