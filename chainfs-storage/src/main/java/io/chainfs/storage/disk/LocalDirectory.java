package io.chainfs.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainfs.transport.DirectIo;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Directory} on {@link FileChannel}. It verifies its path before and after each change, and
 * after each sync.
 */
final class LocalDirectory implements Directory, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDirectory.class);

  /** ENOSPC, EDQUOT, EMFILE and ENFILE. The JDK exposes errno only as text. */
  private static final Pattern EXHAUSTION_MESSAGE =
      Pattern.compile(
          Pattern.quote(readNoSpaceMessage())
              + "|No space left on device|[Qq]uota exceeded|Too many open files");

  private static final FileAttribute<?> PRIVATE_FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  private static final Set<PosixFilePermission> PRIVATE_DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");

  private final Path path;
  private final RetainedChannels retainedChannels;
  private final UnlinkedFiles unlinkedFiles = new UnlinkedFiles();
  private final List<DirectoryLock> locks = new CopyOnWriteArrayList<>();
  private final Queue<ByteBuffer> alignedBuffers = new ConcurrentLinkedQueue<>();
  private volatile @Nullable OpenOption directOption;

  /** Stays open, so that a sync needs no free file descriptor. */
  private volatile @Nullable FileChannel directoryChannel;

  private volatile @Nullable FileStore fileStore;

  LocalDirectory(Path path, int maxRetainedFileCount) {
    retainedChannels = new RetainedChannels(maxRetainedFileCount);
    this.path = path.toAbsolutePath();
  }

  @Override
  public synchronized boolean tryLock(String name) throws IOException {
    if (locks.isEmpty()) {
      createDurably(path);
      restrictAccess();
      fileStore = Files.getFileStore(path);
      releaseLocks(lock -> true);
      directoryChannel = openChannel(path, READ);
    } else {
      verifyPath();
    }
    DirectoryLock lock = new DirectoryLock(path.resolve(name));
    locks.add(lock);
    boolean locked = lock.tryLock();
    directOption = findDirectOption(lock);
    return locked;
  }

  void verifyPath() throws IOException {
    Iterator<DirectoryLock> heldLocks = locks.iterator();
    if (!heldLocks.hasNext()) {
      throw new DirectoryUnavailableException(path.toString(), null);
    }
    heldLocks.next().verifyPath();
  }

  /** The second check also covers a failed call, whose error may come from the mount point. */
  private <T> T callVerified(Disk.Operation<T> operation) throws IOException {
    verifyPath();
    T result;
    try {
      result = operation.run(this);
    } catch (IOException error) {
      verifyPath();
      throw classifyError(error);
    }
    verifyPath();
    return result;
  }

  /** Also protects the files that earlier releases created with the default mode. */
  private void restrictAccess() {
    try {
      // A directory that everybody may write to, such as /tmp, has other users.
      if (!Files.getPosixFilePermissions(path).contains(PosixFilePermission.OTHERS_WRITE)) {
        Files.setPosixFilePermissions(path, PRIVATE_DIRECTORY_MODE);
      }
    } catch (IOException notOwner) {
      LOG.warn("Cannot set mode 0700 on {}: {}", path, notOwner.toString());
    }
  }

  static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), PRIVATE_FILE_MODE);
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDurably(parent);
    Files.createDirectories(
        directory, PosixFilePermissions.asFileAttribute(PRIVATE_DIRECTORY_MODE));
    try (FileChannel channel = FileChannel.open(parent, READ)) {
      channel.force(true);
    }
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    Path file = path.resolve(name);
    if (!mode.isReadOnly()) {
      verifyPath();
    }
    DiskFile opened;
    try {
      opened =
          switch (mode) {
            case READ -> wrapChannel(file, openChannel(file, READ), false);
            case READ_UNCACHED ->
                new UncachedFile(
                    wrapChannel(file, openUncached(file, READ), false), alignedBuffers);
            case WRITE -> wrapChannel(file, openChannel(file, CREATE, WRITE), false);
            case SYNCHRONOUS -> wrapChannel(file, openUncached(file, WRITE, DSYNC), true);
            case APPEND -> wrapRetainedChannel(name, openChannel(file, CREATE, WRITE));
            case APPEND_UNCACHED ->
                new UncachedFile(
                    wrapRetainedChannel(name, openUncached(file, WRITE, CREATE)), alignedBuffers);
          };
    } catch (IOException error) {
      verifyPath();
      IOException classified = classifyError(error);
      if (classified instanceof ResourceExhaustedException) {
        retainedChannels.closeAllChannels();
      }
      throw classified;
    }
    if (!mode.isReadOnly()) {
      try {
        verifyPath();
      } catch (IOException error) {
        opened.close();
        throw error;
      }
    }
    return opened;
  }

  private LocalFile wrapChannel(Path file, FileChannel channel, boolean synchronous) {
    return new LocalFile(this, file, channel, synchronous, channel);
  }

  private LocalFile wrapRetainedChannel(String name, FileChannel channel) {
    return new LocalFile(
        this,
        path.resolve(name),
        channel,
        false,
        () -> retainedChannels.retainChannel(name, channel));
  }

  /** Opens a file with {@code O_DIRECT} if the file system has it. */
  private FileChannel openUncached(Path file, OpenOption... options) throws IOException {
    return openChannel(
        file,
        Stream.concat(Stream.of(options), Stream.ofNullable(directOption))
            .toArray(OpenOption[]::new));
  }

  private @Nullable OpenOption findDirectOption(DirectoryLock lock) {
    OpenOption option = DirectIo.findOption(path, lock::openChannel);
    if (option == null) {
      LOG.info("O_DIRECT is unavailable in {}; using buffered writes", path);
    }
    return option;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return callVerified(Directory::listFilesWithoutLock);
  }

  @Override
  public List<String> listFilesWithoutLock() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (UncheckedIOException error) {
      throw error.getCause();
    }
  }

  @Override
  public void rename(String source, String target) throws IOException {
    retainedChannels.closeChannel(source);
    callVerified(
        unused ->
            Files.move(path.resolve(source), path.resolve(target), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) throws IOException {
    retainedChannels.closeChannel(name);
    callVerified(unused -> Files.deleteIfExists(path.resolve(name)));
  }

  @Override
  public void unlink(String name) throws IOException {
    retainedChannels.closeChannel(name);
    callVerified(unused -> unlinkedFiles.unlinkFile(path.resolve(name)));
  }

  @Override
  public boolean freeSpace(long maxBytes) throws IOException {
    return callVerified(unused -> unlinkedFiles.freeSpace(maxBytes));
  }

  @Override
  public void sync() throws IOException {
    callVerified(
        directory -> {
          Objects.requireNonNull(directoryChannel).force(true);
          return directory;
        });
  }

  @Override
  public Space getSpace() throws IOException {
    FileStore store = Objects.requireNonNull(fileStore);
    return callVerified(unused -> new Space(store.getTotalSpace(), store.getUsableSpace()));
  }

  @Override
  public Location getLocation() throws IOException {
    Path ancestor = path;
    while (Files.notExists(ancestor)) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
    }
    String realPath = ancestor.toRealPath().resolve(ancestor.relativize(path)).toString();
    String deviceId = readDeviceId(ancestor);
    boolean separateMount = !deviceId.equals(readDeviceId(Path.of("/")));
    return MountTable.read()
        .findMount(realPath)
        .map(
            mount ->
                new Location(mount.deviceId(), mount.getFileSystemPath(realPath), separateMount))
        .orElse(new Location(deviceId, realPath, separateMount));
  }

  private static String readDeviceId(Path file) throws IOException {
    return Files.getAttribute(file, "unix:dev").toString();
  }

  @Override
  public void close() throws IOException {
    releaseLocks(lock -> true);
  }

  @Override
  public void unlock(String name) throws IOException {
    releaseLocks(lock -> lock.getFile().endsWith(name));
  }

  private synchronized void releaseLocks(Predicate<DirectoryLock> filter) throws IOException {
    for (DirectoryLock lock : List.copyOf(locks)) {
      if (filter.test(lock)) {
        locks.remove(lock);
        lock.close();
      }
    }
    if (locks.isEmpty() && directoryChannel != null) {
      directoryChannel.close();
    }
    retainedChannels.closeAllChannels();
    unlinkedFiles.closeAllFiles();
  }

  /** Returns the text of ENOSPC in the language of this process. */
  private static String readNoSpaceMessage() {
    try (FileChannel channel = FileChannel.open(Path.of("/dev/full"), WRITE)) {
      channel.write(ByteBuffer.allocate(1));
    } catch (FileSystemException notOpened) {
      LOG.debug("Cannot open /dev/full", notOpened);
    } catch (IOException noSpace) {
      return String.valueOf(noSpace.getMessage());
    }
    return "ENOSPC";
  }

  static IOException classifyError(IOException error) {
    String message = String.valueOf(error.getMessage());
    return EXHAUSTION_MESSAGE.matcher(message).find()
        ? new ResourceExhaustedException(message, error)
        : error;
  }
}
