package io.chainfs.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@link Directory} on {@link FileChannel}. */
final class LocalDirectory implements Directory, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDirectory.class);

  /** ENOSPC, EDQUOT, EMFILE and ENFILE. The JDK exposes errno only as text. */
  private static final Pattern EXHAUSTION_MESSAGE =
      Pattern.compile("No space left on device|[Qq]uota exceeded|Too many open files");

  private static final FileAttribute<?> PRIVATE_FILE_MODE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
  private static final Set<PosixFilePermission> PRIVATE_DIRECTORY_MODE =
      PosixFilePermissions.fromString("rwx------");

  private final Path path;
  private final RetainedChannels retainedChannels;
  private final List<FileChannel> ownedChannels = new CopyOnWriteArrayList<>();
  private final Queue<ByteBuffer> alignedBuffers = new ConcurrentLinkedQueue<>();
  private volatile @Nullable OpenOption directOption;
  private volatile @Nullable FileChannel directoryChannel;
  private volatile @Nullable FileStore fileStore;

  LocalDirectory(Path path, int maxRetainedFileCount) {
    retainedChannels = new RetainedChannels(maxRetainedFileCount);
    this.path = path.toAbsolutePath();
  }

  @Override
  public boolean tryLock(String name) throws IOException {
    createDurably(path);
    restrictAccess();
    fileStore = Files.getFileStore(path);
    directoryChannel = openOwnedChannel(path, READ);
    try {
      FileChannel lockChannel = openOwnedChannel(path.resolve(name), CREATE, WRITE);
      directOption = findDirectOption(path.resolve(name));
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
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

  private static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), PRIVATE_FILE_MODE);
  }

  private FileChannel openOwnedChannel(Path file, OpenOption... options) throws IOException {
    FileChannel channel = openChannel(file, options);
    ownedChannels.add(channel);
    return channel;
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
    try {
      return switch (mode) {
        case READ -> wrapChannel(file, openChannel(file, READ));
        case WRITE -> wrapChannel(file, openChannel(file, CREATE, WRITE));
        case SYNCHRONOUS -> wrapChannel(file, openUncached(file, DSYNC));
        case APPEND -> wrapRetainedChannel(name, openChannel(file, CREATE, WRITE));
        case APPEND_UNCACHED ->
            new UncachedFile(wrapRetainedChannel(name, openUncached(file, CREATE)), alignedBuffers);
      };
    } catch (IOException error) {
      IOException classified = classifyError(error);
      if (classified instanceof ResourceExhaustedException) {
        retainedChannels.closeAllChannels();
      }
      throw classified;
    }
  }

  private static DiskFile wrapChannel(Path file, FileChannel channel) {
    return new LocalFile(file, channel, channel);
  }

  private DiskFile wrapRetainedChannel(String name, FileChannel channel) {
    return new LocalFile(
        path.resolve(name), channel, () -> retainedChannels.retainChannel(name, channel));
  }

  /** Opens a file for writing, with {@code O_DIRECT} if the file system has it. */
  private FileChannel openUncached(Path file, OpenOption option) throws IOException {
    OpenOption direct = directOption;
    return direct == null
        ? openChannel(file, WRITE, option)
        : openChannel(file, WRITE, option, direct);
  }

  /** The trial channel stays open, because closing any channel of a file releases its lock. */
  private @Nullable OpenOption findDirectOption(Path lockFile) {
    try {
      if (Disk.PAGE_BYTES % Objects.requireNonNull(fileStore).getBlockSize() == 0) {
        // A direct reference causes a compiler warning that cannot be suppressed.
        Object direct =
            Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
        openOwnedChannel(lockFile, WRITE, (OpenOption) direct);
        return (OpenOption) direct;
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException error) {
      LOG.debug("Opening {} with O_DIRECT failed", lockFile, error);
    }
    LOG.info("O_DIRECT is unavailable in {}; using buffered writes", path);
    return null;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public void rename(String source, String target) throws IOException {
    retainedChannels.closeChannel(source);
    try {
      Files.move(path.resolve(source), path.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException error) {
      throw classifyError(error);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    retainedChannels.closeChannel(name);
    try {
      Files.deleteIfExists(path.resolve(name));
    } catch (IOException error) {
      throw classifyError(error);
    }
  }

  @Override
  public void sync() throws IOException {
    Objects.requireNonNull(directoryChannel).force(true);
  }

  @Override
  public Space getSpace() throws IOException {
    FileStore store = Objects.requireNonNull(fileStore);
    return new Space(store.getTotalSpace(), store.getUsableSpace());
  }

  @Override
  public String getDeviceId() throws IOException {
    return Files.getAttribute(path, "unix:dev").toString();
  }

  @Override
  public void close() throws IOException {
    unlock();
  }

  @Override
  public void unlock() throws IOException {
    retainedChannels.closeAllChannels();
    for (FileChannel channel : List.copyOf(ownedChannels)) {
      ownedChannels.remove(channel);
      channel.close();
    }
  }

  static IOException classifyError(IOException error) {
    String message = String.valueOf(error.getMessage());
    return EXHAUSTION_MESSAGE.matcher(message).find()
        ? new ResourceExhaustedException(message, error)
        : error;
  }
}
