package io.chainfs.storage.disk;

import io.chainfs.transport.EventLoop;
import io.chainfs.transport.simulation.BandwidthLimit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * An in-memory disk that runs tasks at seeded virtual times and outlives its process. After
 * crashing the process, call {@link #killProcess} or {@link #losePower}, then open the same object
 * again. One instance may serve as both the journal disk and a data disk.
 */
public final class SimulatedDisk implements Disk {
  /** Store settings that keep a simulation cheap and recycle the journal often. */
  public static final Map<String, String> SMALL_STORE_SETTINGS =
      Map.of(
          "storage.journal.size",
          "128KiB",
          "storage.journal.max.size",
          "512KiB",
          "storage.cache.size",
          "128KiB",
          "storage.rewrite.delay",
          "1s",
          "storage.buffer.size",
          "64KiB",
          "storage.reserved.size",
          "256KiB");

  private static final long MIN_LATENCY_NANOS = 50_000;
  private static final long MAX_LATENCY_NANOS = 400_000;

  /** The content of every file at one instant. */
  public static final class Snapshot {
    private final Map<String, SimulatedFile> files = new TreeMap<>();
    private boolean separateMount;
    private String fileSystemPath;

    private Snapshot() {}
  }

  private final String name;
  private final RandomGenerator random;
  private final SimulatedDirectory directory;
  private final List<Task> scheduledTasks = new ArrayList<>();
  private final List<Runnable> blockedTasks = new ArrayList<>();

  private int processGeneration;
  private int pendingTaskCount;
  private CompletableFuture<Void> closed;
  private Duration addedLatency = Duration.ZERO;
  private long maxOutlierNanos = 10 * MAX_LATENCY_NANOS;
  private BandwidthLimit writeBandwidth;
  private SimulatedDevice device;
  private boolean writesBlocked;
  private boolean readsBlocked;
  private long allocatedBufferBytes;

  public SimulatedDisk(String name, long seed) {
    this.name = name;
    random = new SplittableRandom(seed);
    directory = new SimulatedDirectory(name, random);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public void setLogCount(int logCount) {}

  @Override
  public ByteBuffer allocateAlignedBuffer(int capacity) {
    allocatedBufferBytes += capacity;
    return ByteBuffer.allocate(capacity);
  }

  /** Disks with one {@code deviceId} count as one file system when a store opens them. */
  public void setDeviceId(String deviceId) {
    directory.deviceId = deviceId;
  }

  public long getAllocatedBufferBytes() {
    return allocatedBufferBytes;
  }

  @Override
  public void submit(EventLoop loop, Queue queue, Task task) {
    pendingTaskCount++;
    if (queue == Queue.READ ? readsBlocked : writesBlocked) {
      blockedTasks.add(() -> scheduleTask(loop, task));
    } else {
      scheduleTask(loop, task);
    }
  }

  private void scheduleTask(EventLoop loop, Task task) {
    scheduledTasks.add(task);
    scheduleStep(
        loop,
        addedLatency,
        () -> {
          scheduledTasks.remove(task);
          long previousWrittenBytes = getWrittenBytes();
          AtomicReference<IOException> error = new AtomicReference<>();
          Duration duration = runOnDevice(() -> error.set(runTask(task)));
          scheduleStep(
              loop,
              duration.plus(reserveBandwidth(loop, getWrittenBytes() - previousWrittenBytes)),
              () -> {
                pendingTaskCount--;
                task.complete(error.get());
                closeIfIdle();
              });
        });
  }

  private Duration runOnDevice(Runnable task) {
    if (device == null) {
      task.run();
      return Duration.ZERO;
    }
    directory.device = device;
    Duration duration = device.runTask(task);
    directory.device = null;
    return duration;
  }

  private Duration reserveBandwidth(EventLoop loop, long byteCount) {
    return writeBandwidth == null || byteCount == 0
        ? Duration.ZERO
        : Duration.ofNanos(writeBandwidth.reserveBytes(loop.nanoTime(), byteCount));
  }

  private void scheduleStep(EventLoop loop, Duration extraDelay, Runnable step) {
    int generation = processGeneration;
    long maxNanos = random.nextInt(16) == 0 ? maxOutlierNanos : MAX_LATENCY_NANOS;
    loop.schedule(
        extraDelay.plusNanos(random.nextLong(MIN_LATENCY_NANOS, maxNanos)),
        () -> {
          if (generation == processGeneration) {
            step.run();
          }
        });
  }

  private IOException runTask(Task task) {
    try {
      task.run(directory);
      return null;
    } catch (IOException error) {
      return error;
    } catch (SimulatedDirectory.CrashException crash) {
      return new IOException(crash);
    }
  }

  @Override
  public CompletableFuture<Void> close() {
    if (closed == null) {
      closed = new CompletableFuture<>();
    }
    closeIfIdle();
    return closed;
  }

  private void closeIfIdle() {
    if (closed != null && pendingTaskCount == 0) {
      directory.locks.clear();
      closed.complete(null);
    }
  }

  /** Stops each running task after a random number of operations. Unsynced data stays cached. */
  public void killProcess() {
    writeBandwidth = null;
    for (Task task : scheduledTasks) {
      directory.operationsUntilCrash = random.nextInt(2 << random.nextInt(5));
      runTask(task);
    }
    directory.operationsUntilCrash = Long.MAX_VALUE;
    directory.locks.clear();
    scheduledTasks.clear();
    blockedTasks.clear();
    pendingTaskCount = 0;
    processGeneration++;
    closed = null;
  }

  /** Kills the process. Each unsynced sector and directory change is kept, dropped or torn. */
  public void losePower() {
    killProcess();
    directory.losePower(true);
  }

  /** Kills the process and drops every unsynced sector and directory change. */
  public void loseUnsyncedWrites() {
    killProcess();
    directory.losePower(false);
  }

  /** Fails the next sync of a matching file and drops its dirty pages. Later syncs succeed. */
  public void failNextSync(Predicate<String> fileNameFilter) {
    directory.failingSync = fileNameFilter;
    directory.syncErrorFactory =
        fileName -> new IOException("simulated sync failure of " + fileName);
  }

  /** Like {@link #failNextSync} with ENOSPC, as on a thinly provisioned device. */
  public void exhaustNextSync(Predicate<String> fileNameFilter) {
    directory.failingSync = fileNameFilter;
    directory.syncErrorFactory =
        fileName -> new ResourceExhaustedException("No space left on device", null);
  }

  /** Like {@link #exhaustNextSync}, for every matching sync until another sync fault is set. */
  public void exhaustSyncs(Predicate<String> fileNameFilter) {
    exhaustNextSync(fileNameFilter);
    Function<String, IOException> errorFactory = directory.syncErrorFactory;
    directory.syncErrorFactory =
        fileName -> {
          directory.failingSync = fileNameFilter;
          return errorFactory.apply(fileName);
        };
  }

  /** Makes every operation fail. */
  public void setFailed(boolean failed) {
    directory.failed = failed;
  }

  /** Makes every read of file content fail. */
  public void setReadsFailed(boolean failed) {
    directory.readsFailed = failed;
  }

  /** Makes every operation fail as in a directory that is unmounted beneath its process. */
  public void setUnmounted(boolean unmounted) {
    directory.unmounted = unmounted;
  }

  /**
   * Sets the probability that an operation fails, before or after its effect, with an I/O error, a
   * permission error or a brief unmount. A failed sync may drop its dirty pages.
   */
  public void setErrorRate(double errorRate) {
    directory.errorRate = errorRate;
  }

  /** Simulates another program that takes all free space. */
  public void setFull(boolean full) {
    directory.full = full;
  }

  public void setCapacityBytes(long capacityBytes) {
    directory.capacityBytes = capacityBytes;
  }

  /** Limits writes until the process ends. A rate of 0 removes the limit. */
  public void setWriteBandwidth(long bytesPerSecond) {
    writeBandwidth = bytesPerSecond == 0 ? null : new BandwidthLimit(bytesPerSecond);
  }

  /** Makes each operation take the time that {@code device} needs. It outlasts the process. */
  public void setDevice(SimulatedDevice device) {
    this.device = device;
  }

  public void setAddedLatency(Duration addedLatency) {
    this.addedLatency = addedLatency;
  }

  /** By default, one step in 16 takes up to ten times as long. */
  public void disableLatencyOutliers() {
    maxOutlierNanos = MAX_LATENCY_NANOS;
  }

  /** Holds back new journal and write tasks, or releases them. */
  public void setWritesBlocked(boolean blocked) {
    writesBlocked = blocked;
    releaseTasks();
  }

  /** Holds back new read tasks, or releases them. */
  public void setReadsBlocked(boolean blocked) {
    readsBlocked = blocked;
    releaseTasks();
  }

  /** Makes the deletion of the matching files fail. */
  public void setUndeletableFiles(Predicate<String> fileNameFilter) {
    directory.undeletableFiles = fileNameFilter;
  }

  private void releaseTasks() {
    if (!writesBlocked && !readsBlocked) {
      blockedTasks.forEach(Runnable::run);
      blockedTasks.clear();
    }
  }

  public Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot();
    snapshot.separateMount = directory.separateMount;
    snapshot.fileSystemPath = directory.fileSystemPath;
    directory.files.forEach((fileName, file) -> snapshot.files.put(fileName, file.copy()));
    return snapshot;
  }

  /** Kills the process and restores the snapshot. */
  public void rollBack(Snapshot snapshot) {
    killProcess();
    directory.replaceFiles(snapshot.files);
    directory.separateMount = snapshot.separateMount;
    directory.fileSystemPath = snapshot.fileSystemPath;
  }

  /** Kills the process and removes every file. The mount stays. */
  public void wipe() {
    killProcess();
    directory.replaceFiles(Map.of());
  }

  /** Moves the directory, with its files, to a path within a file system other than the root. */
  public void mountCopy(String fileSystemPath) {
    directory.separateMount = true;
    directory.fileSystemPath = fileSystemPath;
  }

  /** Returns the names in ascending order. Replica files end in ".open" or ".sealed". */
  public List<String> listFiles() {
    return List.copyOf(directory.files.keySet());
  }

  public int getFileSize(String fileName) {
    return directory.files.get(fileName).getSize();
  }

  /** Returns the number of file syncs and synchronous writes. */
  public long getSyncCount() {
    return directory.syncCount;
  }

  /** Flips a random bit of the byte at {@code position}. */
  public void flipBit(String fileName, int position) {
    directory.files.get(fileName).flipBit(position, random.nextInt(Byte.SIZE));
  }

  public void truncateFile(String fileName, int size) {
    directory.files.get(fileName).truncate(size);
  }

  public void replaceFile(String fileName, byte[] content) {
    directory.createDurably(fileName);
    directory.files.get(fileName).write(0, ByteBuffer.wrap(content));
    directory.files.get(fileName).sync();
  }

  public void removeFile(String fileName) {
    directory.removeDurably(fileName);
  }

  /** Limits the number of files, like a file system with few inodes. */
  public void setMaxFileCount(int maxFileCount) {
    directory.maxFileCount = maxFileCount;
  }

  /** Makes overwrites need free space, as on btrfs. */
  public void setCopyOnWrite(boolean copyOnWrite) {
    directory.copyOnWrite = copyOnWrite;
  }

  public long getWrittenBytes() {
    return directory.writtenBytes;
  }

  public long getReadCount() {
    return directory.readCount;
  }

  public long getUsedBytes() {
    return listFiles().stream().mapToLong(this::getFileSize).sum();
  }

  public byte[] readFile(String fileName) {
    return directory.files.get(fileName).toByteArray();
  }
}
