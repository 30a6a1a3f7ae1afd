package io.chainfs.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local directory that this process has locked until it exits.
 *
 * <p>A killed mount stays attached on purpose. Its callers get {@code ENOTCONN} at once, whereas
 * after an automatic unmount they would write their logs to the local disk without an error. For
 * the same reason, a successor never uncovers a local directory in which files can be created.
 */
public final class MountPoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(MountPoint.class);
  private static final String SUBTYPE = "chainfs";

  /** A predecessor that has been killed or has unmounted holds the lock until it has exited. */
  private static final long LOCK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LOCK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Path directory;
  private final UUID identity;

  /** Follows renames of the ancestors. The kernel refuses to rename the mount point itself. */
  private final int parentDescriptor;

  /** The mount of a killed predecessor still covers the directory. */
  private final boolean covered;

  private MountPoint(Path directory, Path lockedDirectory, boolean covered) throws IOException {
    this.directory = directory;
    this.covered = covered;
    parentDescriptor =
        Libc.open(directory.resolveSibling(".").toString(), Libc.O_PATH | Libc.O_CLOEXEC);
    List<Object> parts =
        List.of(
            Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")),
            Files.readAllLines(Path.of("/proc/sys/kernel/hostname")),
            Files.getAttribute(lockedDirectory, "unix:dev"),
            Files.getAttribute(lockedDirectory, "unix:ino"),
            directory);
    identity = UUID.nameUUIDFromBytes(parts.toString().getBytes(UTF_8));
  }

  /** Locks the local directory at {@code path}, also beneath the mount of a killed predecessor. */
  public static MountPoint acquire(Path path) throws IOException {
    try {
      return lockDirectory(resolveLinks(path));
    } catch (LastErrorException e) {
      throw new IOException("cannot open the mount point " + path + ": " + e.getMessage(), e);
    }
  }

  private static MountPoint lockDirectory(Path directory) throws IOException {
    while (isDisconnected(directory) && MountApi.hasGuard(directory)) {
      detachMount(directory);
    }
    boolean covered = isDisconnected(directory);
    int descriptor = covered ? openHiddenDirectory(directory) : openDirectory(directory);
    long deadline = System.nanoTime() + LOCK_TIMEOUT_NANOS;
    while (Libc.flock(descriptor, Libc.LOCK_EX | Libc.LOCK_NB) != 0) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("another process holds the lock of the mount point " + directory);
      }
      LockSupport.parkNanos(LOCK_POLL_NANOS);
    }
    Path lockedDirectory = Libc.getDescriptorPath(descriptor);
    try (Stream<Path> entries = Files.list(lockedDirectory)) {
      entries
          .findAny()
          .map(entry -> directory.resolve(entry.getFileName()))
          .ifPresent(entry -> LOGGER.warn("The mount hides local files, such as {}", entry));
    }
    return new MountPoint(directory, lockedDirectory, covered && isDisconnected(directory));
  }

  /**
   * Returns an ID of the locked inode in this boot of this host. The lock proves that every other
   * process that has had this ID has exited.
   */
  public UUID getIdentity() {
    return identity;
  }

  /** Returns the present path of the mount point. */
  public Path resolveDirectory() throws IOException {
    return Files.readSymbolicLink(Libc.getDescriptorPath(parentDescriptor))
        .resolve(directory.getFileName());
  }

  /** Attaches a new connection, and returns its descriptor. */
  int mount(boolean readOnly, boolean allowOther) throws IOException {
    int descriptor =
        covered ? replaceMount(readOnly, allowOther) : mountWithLibfuse(readOnly, allowOther);
    AbortWatchdog.startProcess(directory);
    return descriptor;
  }

  private int replaceMount(boolean readOnly, boolean allowOther) throws IOException {
    List<String> options = new ArrayList<>(List.of("source=" + SUBTYPE, "subtype=" + SUBTYPE));
    if (readOnly) {
      options.add("ro");
    }
    if (allowOther) {
      options.add("allow_other");
    }
    try {
      int descriptor = Libc.open("/dev/fuse", Libc.O_RDWR | Libc.O_CLOEXEC);
      if (MountApi.insertMount(directory, descriptor, options)) {
        detachMount(directory);
      }
      return descriptor;
    } catch (LastErrorException e) {
      throw new IOException("cannot replace the mount at " + directory + ": " + e.getMessage(), e);
    }
  }

  private int mountWithLibfuse(boolean readOnly, boolean allowOther) throws IOException {
    String options =
        "nosuid,nodev,fsname=%s,subtype=%s%s%s"
            .formatted(SUBTYPE, SUBTYPE, readOnly ? ",ro" : "", allowOther ? ",allow_other" : "");
    int descriptor;
    try {
      descriptor =
          NativeLibrary.getInstance("fuse3")
              .getFunction("fuse_open_channel")
              .invokeInt(new Object[] {directory.toString(), options});
    } catch (UnsatisfiedLinkError e) {
      throw new IOException("cannot load libfuse3; install the package fuse3", e);
    }
    if (descriptor < 0) {
      throw new IOException("libfuse cannot mount " + directory + " with options=" + options);
    }
    return descriptor;
  }

  void unmount() throws IOException {
    detachMount(resolveDirectory());
  }

  /** Unlike {@link Path#toRealPath}, this needs no answer from a mount at {@code path}. */
  private static Path resolveLinks(Path path) throws IOException {
    int descriptor = Libc.open(path.toString(), Libc.O_PATH | Libc.O_CLOEXEC);
    try {
      return Files.readSymbolicLink(Libc.getDescriptorPath(descriptor));
    } finally {
      Libc.close(descriptor);
    }
  }

  private static boolean isDisconnected(Path directory) {
    try {
      Libc.close(Libc.open(directory.toString(), Libc.O_CLOEXEC));
      return false;
    } catch (LastErrorException e) {
      return e.getErrorCode() == Errno.ENOTCONN.getNumber()
          || e.getErrorCode() == Errno.ECONNABORTED.getNumber();
    }
  }

  private static int openDirectory(Path directory) throws IOException {
    int descriptor = Libc.open(directory.toString(), Libc.O_CLOEXEC);
    if (!Files.isDirectory(directory)) {
      throw new IOException("the mount point " + directory + " is not a directory");
    }
    if (Files.getFileStore(directory).type().equals("fuse." + SUBTYPE)) {
      throw new IOException("ChainFS is already mounted at " + directory);
    }
    return descriptor;
  }

  private static int openHiddenDirectory(Path directory) throws IOException {
    try {
      return MountApi.openHiddenDirectory(directory);
    } catch (LastErrorException e) {
      throw new IOException(
          ("cannot replace the disconnected mount at %s without root or a guard (%s), because"
                  + " programs could write to the local directory meanwhile; stop them and run"
                  + " 'fusermount3 -u %s'")
              .formatted(directory, e.getMessage(), directory),
          e);
    }
  }

  /** The unmount is lazy, so open files and working directories cannot prevent it. */
  private static void detachMount(Path path) throws IOException {
    Process process =
        new ProcessBuilder("fusermount3", "-u", "-z", "--", path.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("cannot unmount " + path + ": " + output);
    }
  }
}
