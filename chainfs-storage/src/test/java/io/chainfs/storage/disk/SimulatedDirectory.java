package io.chainfs.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The file system of a {@link SimulatedDisk}, which sets its fault fields. */
final class SimulatedDirectory implements Directory {
  /** Ends a task when its process has crashed. */
  static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CrashException() {
      super("process crashed", null, false, false);
    }
  }

  final Map<String, SimulatedFile> files = new TreeMap<>();
  final Set<String> locks = new HashSet<>();
  long capacityBytes = 1L << 40;
  boolean full;
  boolean failed;
  boolean readsFailed;
  boolean unmounted;
  boolean separateMount;
  String fileSystemPath;
  double errorRate;
  Predicate<String> failingSync;
  Predicate<String> undeletableFiles = name -> false;
  Function<String, IOException> syncErrorFactory;
  long operationsUntilCrash = Long.MAX_VALUE;
  long syncCount;
  long writtenBytes;
  long readCount;
  int maxFileCount = Integer.MAX_VALUE;
  boolean copyOnWrite;

  /** Set only while a task runs on a device with a timing. */
  SimulatedDevice device;

  String deviceId;
  private final RandomGenerator random;
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Runnable> unsyncedChanges = new ArrayList<>();

  SimulatedDirectory(String deviceId, RandomGenerator random) {
    this.deviceId = deviceId;
    fileSystemPath = "/" + deviceId;
    this.random = random;
  }

  @Override
  public boolean tryLock(String name) throws IOException {
    beginOperation();
    return locks.add(name);
  }

  @Override
  public void unlock(String name) {
    locks.remove(name);
  }

  @Override
  public Location getLocation() {
    return new Location(deviceId, fileSystemPath, separateMount);
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    beginOperation();
    if (!mode.isReadOnly() && mode != Mode.SYNCHRONOUS && !files.containsKey(name)) {
      requireSpace(files.size() < maxFileCount ? 1 : Long.MAX_VALUE);
      SimulatedFile created = new SimulatedFile();
      files.put(name, created);
      unsyncedChanges.add(() -> durableFiles.put(name, created));
      failRandomly();
    }
    return new OpenFile(name, getFile(name), mode);
  }

  @Override
  public List<String> listFiles() throws IOException {
    beginOperation();
    return List.copyOf(files.keySet());
  }

  @Override
  public List<String> listFilesWithoutLock() throws IOException {
    return listFiles();
  }

  @Override
  public void rename(String source, String target) throws IOException {
    beginOperation();
    SimulatedFile file = getFile(source);
    files.remove(source);
    files.put(target, file);
    unsyncedChanges.add(
        () -> {
          durableFiles.remove(source);
          durableFiles.put(target, file);
        });
    failRandomly();
  }

  @Override
  public void delete(String name) throws IOException {
    beginOperation();
    if (undeletableFiles.test(name)) {
      throw new AccessDeniedException(name);
    }
    files.remove(name);
    unsyncedChanges.add(() -> durableFiles.remove(name));
    failRandomly();
  }

  @Override
  public void sync() throws IOException {
    beginOperation();
    awaitSync();
    applyChanges();
  }

  @Override
  public Space getSpace() throws IOException {
    beginOperation();
    return new Space(capacityBytes, getUsableBytes());
  }

  void losePower(boolean keepRandomWrites) {
    unsyncedChanges.removeIf(change -> !keepRandomWrites || random.nextBoolean());
    applyChanges();
    files.clear();
    files.putAll(durableFiles);
    for (SimulatedFile file : files.values()) {
      if (keepRandomWrites) {
        file.writePartially(random);
      }
      file.dropCache();
    }
  }

  void replaceFiles(Map<String, SimulatedFile> replacements) {
    files.clear();
    replacements.forEach((name, file) -> files.put(name, file.copy()));
    unsyncedChanges.clear();
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  void createDurably(String name) {
    applyChanges();
    files.put(name, new SimulatedFile());
    durableFiles.put(name, files.get(name));
  }

  void removeDurably(String name) {
    applyChanges();
    files.remove(name);
    durableFiles.remove(name);
  }

  private void awaitTransfer(long byteCount) {
    if (device != null) {
      device.transferBytes(byteCount);
    }
  }

  private void awaitSync() {
    if (device != null) {
      device.sync();
    }
  }

  private void applyChanges() {
    unsyncedChanges.forEach(Runnable::run);
    unsyncedChanges.clear();
  }

  private SimulatedFile getFile(String name) throws NoSuchFileException {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private long getUsableBytes() {
    long usableBytes = capacityBytes;
    for (SimulatedFile file : files.values()) {
      usableBytes -= file.getSize();
    }
    return full ? 0 : Math.max(0, usableBytes);
  }

  private void requireSpace(long byteCount) throws ResourceExhaustedException {
    if (byteCount > 0 && byteCount > getUsableBytes()) {
      throw new ResourceExhaustedException("No space left on device", null);
    }
  }

  private void beginOperation() throws IOException {
    if (operationsUntilCrash-- <= 0) {
      throw new CrashException();
    }
    if (failed) {
      throw new IOException("simulated device failure");
    }
    if (unmounted) {
      throw new DirectoryUnavailableException(deviceId, null);
    }
    failRandomly();
  }

  /** Also called after an operation has had its effect. */
  private void failRandomly() throws IOException {
    if (errorRate > 0 && random.nextDouble() < errorRate) {
      throw switch (random.nextInt(4)) {
        case 0 -> new IOException("Input/output error");
        case 1 -> new AccessDeniedException(deviceId);
        default -> new DirectoryUnavailableException(deviceId, null);
      };
    }
  }

  private final class OpenFile implements DiskFile {
    private final String name;
    private final SimulatedFile file;
    private final Mode mode;

    OpenFile(String name, SimulatedFile file, Mode mode) {
      this.name = name;
      this.file = file;
      this.mode = mode;
    }

    @Override
    public long getSize() throws IOException {
      failRandomly();
      return file.getSize();
    }

    /** Arbitrary, so that reads take both paths. */
    @Override
    public boolean isCached(long position, long length) {
      return readCount % 3 == 0;
    }

    @Override
    public void read(long position, ByteBuffer destination) throws IOException {
      beginOperation();
      if (readsFailed) {
        throw new IOException("Input/output error");
      }
      readCount++;
      awaitTransfer(destination.remaining());
      file.read(position, destination);
    }

    @Override
    public void write(long position, ByteBuffer... sources) throws IOException {
      int next = Math.toIntExact(position);
      for (ByteBuffer source : sources) {
        beginOperation();
        int length = source.remaining();
        if (mode == Mode.SYNCHRONOUS && (next | length) % Disk.PAGE_BYTES != 0) {
          throw new AssertionError("unaligned position=%d length=%d".formatted(next, length));
        }
        requireSpace(copyOnWrite ? length : (long) next + length - file.getSize());
        writtenBytes += length;
        awaitTransfer(length);
        file.write(next, source);
        next += length;
      }
      if (mode == Mode.APPEND_UNCACHED && (position | next) % Disk.PAGE_BYTES != 0) {
        throw new AssertionError("unaligned position=%d end=%d".formatted(position, next));
      }
      if (mode == Mode.SYNCHRONOUS) {
        sync();
      }
    }

    @Override
    public void sync() throws IOException {
      beginOperation();
      syncCount++;
      awaitSync();
      if (failingSync != null && failingSync.test(name)) {
        failingSync = null;
        file.dropDirtySectors(random.nextBoolean());
        throw syncErrorFactory.apply(name);
      }
      try {
        failRandomly();
      } catch (IOException error) {
        file.dropDirtySectors(random.nextBoolean());
        throw error;
      }
      file.sync();
      failRandomly();
    }

    @Override
    public void close() {}
  }
}
