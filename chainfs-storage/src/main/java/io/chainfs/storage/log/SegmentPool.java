package io.chainfs.storage.log;

import static io.chainfs.storage.invariant.Invariants.requireAtMost;

import io.chainfs.storage.disk.Directory;
import io.chainfs.storage.disk.Disk;
import io.chainfs.storage.disk.DiskFile;
import io.chainfs.storage.disk.ResourceExhaustedException;
import io.chainfs.storage.disk.RetryableIoException;
import io.chainfs.storage.volume.Volume;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of one log. A segment becomes free when replay starts after it and neither an
 * extent nor a read references it. It is then renamed to a future number, because overwriting
 * allocated blocks changes no file system metadata. Without a free segment the log grows.
 */
public final class SegmentPool {
  /** Receives the outcome of background file operations. */
  interface Listener {
    void onSegmentPrepared();

    void onError(IOException error);

    /** Returns the mean size of the recent batches. */
    int getMeanBatchBytes();
  }

  private static final int SPARE_SEGMENT_COUNT = 2;
  private static final Duration FREE_SEGMENT_RETENTION = Duration.ofMinutes(5);
  private static final int ZERO_WRITE_BYTES = 2 << 20;

  /** At this size, a batch's allocation costs the device about as much as writing its zeros. */
  private static final int MAX_ZEROED_BATCH_BYTES = 16 << 10;

  /** The random reads of this many extents take as long as one sequential read of the segment. */
  private static final int PREFETCH_EXTENT_COUNT = 8;

  private static final Duration PREFETCH_INTERVAL = Duration.ofSeconds(60);

  private static final class Segment {
    private int referenceCount;
    private int readExtentCount;
    private long firstReadNanos;
  }

  private record FreeSegment(int number, long releaseNanos) {}

  private record OpenSegment(int number, DiskFile file) {}

  private final EventLoop loop;
  private final Volume volume;
  private final LogLayout layout;
  private final Listener listener;
  private final Counter readCounter;
  private final Counter sparseSegmentCounter;
  private final ZeroedSegment zeroedSegment;

  /** The segments that are not free. */
  private final NavigableMap<Integer, Segment> segments = new TreeMap<>();

  private final ArrayDeque<FreeSegment> freeSegments = new ArrayDeque<>();

  /** The segment that is being written, and its prepared successors. */
  private final ArrayDeque<OpenSegment> openSegments = new ArrayDeque<>();

  private int replayNumber;
  private int requiredNumber = -1;
  private int preparedNumber;
  private boolean preparing;
  private boolean deleting;
  private boolean outOfSpace;
  private boolean stopped;

  /** No segment becomes free before the first {@link #setReplayStart}. */
  SegmentPool(
      EventLoop loop,
      Volume volume,
      LogLayout layout,
      Collection<Integer> existingNumbers,
      int firstNumber,
      Listener listener,
      MeterRegistry meters) {
    this.loop = loop;
    this.volume = volume;
    this.layout = layout;
    this.listener = listener;
    readCounter = meters.counter("chainfs.storage.journal.reads");
    sparseSegmentCounter = meters.counter("chainfs.storage.journal.sparse.segments");
    zeroedSegment = new ZeroedSegment(loop, volume, layout);
    existingNumbers.forEach(number -> segments.put(number, new Segment()));
    preparedNumber = firstNumber - 1;
  }

  /**
   * Blocks until the log has {@code segmentCount} segments or the disk is full, and adds the new
   * segments to {@code numbers}.
   */
  static void preallocateSegments(
      Disk disk,
      Directory directory,
      LogLayout layout,
      NavigableSet<Integer> numbers,
      int firstNumber,
      long segmentCount)
      throws IOException {
    directory.delete(layout.getZeroedSegmentName());
    if (numbers.size() >= segmentCount) {
      return;
    }
    ByteBuffer zeros =
        disk.allocateAlignedBuffer(Math.min(ZERO_WRITE_BYTES, layout.segmentBytes()));
    for (int number = firstNumber;
        numbers.size() < segmentCount
            && directory.getSpace().usableBytes() > 4L * layout.segmentBytes();
        number++) {
      if (numbers.add(number)) {
        String name = layout.getSegmentName(number);
        directory.open(name, Directory.Mode.WRITE).close();
        try (DiskFile file = directory.open(name, Directory.Mode.SYNCHRONOUS)) {
          for (int offset = 0; offset < layout.segmentBytes(); offset += zeros.capacity()) {
            file.write(offset, zeros.clear());
          }
        }
      }
    }
  }

  /** Returns the size of the segments that only the bytes of replicas keep from being recycled. */
  public long getPinnedBytes() {
    return (long) (segments.size() - segments.tailMap(replayNumber).size()) * layout.segmentBytes();
  }

  /** Returns the number of the segment that completes the oldest {@code byteCount} pinned bytes. */
  public int findPinnedSegment(long byteCount) {
    return segments.headMap(replayNumber).keySet().stream()
        .skip((byteCount - 1) / layout.segmentBytes())
        .findFirst()
        .orElse(replayNumber - 1);
  }

  public boolean hasFreeSegment() {
    return !freeSegments.isEmpty();
  }

  public long getAllocatedBytes() {
    return (long) (segments.size() + freeSegments.size()) * layout.segmentBytes();
  }

  /** Deletes a free segment that the log has not needed recently, or all beyond its room. */
  public void deleteSurplus(LongSupplier roomBytes) {
    FreeSegment oldest = freeSegments.peekFirst();
    if (oldest == null
        || deleting
        || stopped
        || getAllocatedBytes() <= layout.minBytes()
        || (getAllocatedBytes() <= roomBytes.getAsLong()
            && loop.nanoTime() - oldest.releaseNanos < FREE_SEGMENT_RETENTION.toNanos())) {
      return;
    }
    deleting = true;
    freeSegments.removeFirst();
    Disk.Task task =
        new Disk.Task() {
          @Override
          public void run(Directory directory) throws IOException {
            directory.delete(layout.getSegmentName(oldest.number));
            directory.sync();
            volume.setSpace(directory.getSpace());
          }

          @Override
          public void complete(@Nullable IOException error) {
            deleting = false;
            if (error instanceof RetryableIoException) {
              freeSegments.addFirst(oldest);
            } else if (error != null) {
              listener.onError(error);
            } else if (getAllocatedBytes() > roomBytes.getAsLong()) {
              deleteSurplus(roomBytes);
            }
          }
        };
    volume.submit(loop, WorkClass.DELETION, () -> stopped ? null : task);
  }

  void retainSegment(int number) {
    segments.computeIfAbsent(number, absent -> new Segment()).referenceCount++;
  }

  void releaseSegment(int number) {
    Segment segment = getSegment(number);
    requireAtMost(
        loop,
        1,
        segment.referenceCount,
        "releaseCount=%d exceeds referenceCount=%d of segmentNumber=%d",
        number);
    if (--segment.referenceCount == 0 && number < replayNumber) {
      freeSegment(number);
    }
  }

  /** Returns whether the reader should first load the whole segment into the page cache. */
  boolean recordExtentRead(int number) {
    Segment segment = getSegment(number);
    long nowNanos = loop.nanoTime();
    if (segment.readExtentCount == 0
        || nowNanos - segment.firstReadNanos > PREFETCH_INTERVAL.toNanos()) {
      segment.readExtentCount = 0;
      segment.firstReadNanos = nowNanos;
    }
    return ++segment.readExtentCount == PREFETCH_EXTENT_COUNT;
  }

  void onBytesLogged(int byteCount) {
    zeroedSegment.onBytesLogged(byteCount);
  }

  void recordReads(int readCount) {
    readCounter.increment(readCount);
  }

  /** Frees the unreferenced segments before the one at which a durable checkpoint starts. */
  void setReplayStart(int number) {
    List<Integer> candidates = List.copyOf(segments.subMap(replayNumber, number).keySet());
    replayNumber = number;
    candidates.stream()
        .filter(candidate -> getSegment(candidate).referenceCount == 0)
        .forEach(this::freeSegment);
  }

  void freeSegment(int number) {
    Segment segment = segments.remove(number);
    int referenceCount = segment == null ? 0 : segment.referenceCount;
    requireAtMost(
        loop,
        referenceCount,
        0,
        "referenceCount=%d exceeds %d in the freed segmentNumber=%d",
        number);
    freeSegments.addLast(new FreeSegment(number, loop.nanoTime()));
  }

  /** Prepares all segments up to {@code number}, and spare ones after it. */
  void requireSegment(int number) {
    if (number > requiredNumber) {
      requiredNumber = number;
      prepareNextSegment();
    }
  }

  boolean isPrepared(int number) {
    return number <= preparedNumber;
  }

  /** Returns whether the log cannot grow, and replay starts in a segment that it has filled. */
  boolean needsCheckpoint() {
    return outOfSpace && replayNumber < requiredNumber;
  }

  /** Returns whether a segment lacked space, and the spare ones have not been prepared since. */
  boolean isOutOfSpace() {
    return outOfSpace;
  }

  /** Returns the file of a prepared segment. Writes to earlier segments must have completed. */
  DiskFile advanceToSegment(int number) {
    while (openSegments.element().number < number) {
      closeFile(openSegments.remove().file);
    }
    return openSegments.element().file;
  }

  /** No write may be running. */
  void stop() {
    stopped = true;
    zeroedSegment.stop();
    openSegments.forEach(segment -> closeFile(segment.file));
    openSegments.clear();
  }

  private Segment getSegment(int number) {
    return Objects.requireNonNull(segments.get(number));
  }

  private void closeFile(DiskFile file) {
    try {
      // Every write was synchronous, so this does not wait for the device.
      file.close();
    } catch (IOException error) {
      loop.execute(() -> listener.onError(error));
    }
  }

  private void prepareNextSegment() {
    if (preparing || stopped || preparedNumber >= requiredNumber + SPARE_SEGMENT_COUNT) {
      return;
    }
    preparing = true;
    volume.getDisk().submit(loop, Disk.Queue.WRITE, new Preparation(preparedNumber + 1));
  }

  /**
   * A synchronous write to a sparse file also commits an allocation, which prolongs a small batch
   * most. Large batches use sparse segments, because zeros would double the writes of a log that
   * may need all of the disk's bandwidth. See journal/journal-space.md.
   */
  private void prepareGrowth() {
    if (!preparing
        && freeSegments.isEmpty()
        && segments.higherKey(preparedNumber) == null
        && listener.getMeanBatchBytes() < MAX_ZEROED_BATCH_BYTES
        && volume.getAvailableBytes() > layout.minBytes()) {
      zeroedSegment.startWriting();
    }
  }

  /** Gives a segment its durable name and size, so that replay can tell loss from the log's end. */
  private final class Preparation implements Disk.Task {
    private final int number;

    /** The latest one, so that a surplus stays unused and expires. Null once it is renamed. */
    private @Nullable FreeSegment recycled = freeSegments.pollLast();

    private final boolean usesZeroedSegment;
    private final boolean spare;
    private @Nullable DiskFile file;

    Preparation(int number) {
      this.number = number;
      spare = number > requiredNumber;
      usesZeroedSegment = recycled == null && !segments.containsKey(number) && zeroedSegment.take();
    }

    @Override
    public void run(Directory directory) throws IOException {
      String name = layout.getSegmentName(number);
      if ((recycled != null || usesZeroedSegment) && !exists(directory, name)) {
        String oldName =
            recycled == null
                ? layout.getZeroedSegmentName()
                : layout.getSegmentName(recycled.number);
        if (exists(directory, oldName)) {
          directory.rename(oldName, name);
        }
        recycled = null;
      }
      if (!exists(directory, name)) {
        if (spare) {
          volume.createFileIfInodesRemain(directory, name);
        } else {
          createRequiredSegment(directory, name);
        }
      }
      try (DiskFile resized = directory.open(name, Directory.Mode.WRITE)) {
        if (resized.getSize() < layout.segmentBytes()) {
          sparseSegmentCounter.increment();
          resized.write(layout.segmentBytes() - 1L, ByteBuffer.allocate(1));
        }
        resized.sync();
      }
      directory.sync();
      volume.setSpace(directory.getSpace());
      file = directory.open(name, Directory.Mode.SYNCHRONOUS);
    }

    private void createRequiredSegment(Directory directory, String name) throws IOException {
      try {
        volume.createRequiredFile(directory, name);
      } catch (ResourceExhaustedException error) {
        ReserveFile.release(directory);
        volume.createRequiredFile(directory, name);
      }
    }

    private static boolean exists(Directory directory, String name) throws IOException {
      try {
        directory.open(name, Directory.Mode.READ).close();
        return true;
      } catch (NoSuchFileException absent) {
        return false;
      }
    }

    @Override
    public void complete(@Nullable IOException error) {
      preparing = false;
      outOfSpace =
          error instanceof ResourceExhaustedException
              || (outOfSpace && number < requiredNumber + SPARE_SEGMENT_COUNT);
      if (recycled != null) {
        freeSegments.addLast(recycled);
      }
      if (error instanceof RetryableIoException) {
        loop.schedule(Volume.RETRY_DELAY, SegmentPool.this::prepareNextSegment);
      }
      if (error instanceof ResourceExhaustedException exhaustion && spare) {
        // The lack of a spare segment must not fail a start.
        volume.recordExhaustion(exhaustion);
      } else if (error != null) {
        listener.onError(error);
      } else if (stopped) {
        closeFile(Objects.requireNonNull(file));
      } else {
        segments.computeIfAbsent(number, absent -> new Segment());
        openSegments.add(new OpenSegment(number, Objects.requireNonNull(file)));
        preparedNumber = number;
        prepareNextSegment();
        prepareGrowth();
        listener.onSegmentPrepared();
      }
    }
  }
}
