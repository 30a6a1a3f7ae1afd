package io.chainfs.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.LastErrorException;
import com.sun.jna.NativeLibrary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
 * after an automatic unmount they would write their logs to the local disk without an error.
 */
public final class MountPoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(MountPoint.class);
  private static final String SUBTYPE = "chainfs";

  /** A predecessor that has been killed or has unmounted holds the lock until it has exited. */
  private static final long LOCK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LOCK_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Path directory;
  private final UUID identity;

  private MountPoint(Path directory) throws IOException {
    this.directory = directory;
    List<Object> parts =
        List.of(
            Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")),
            Files.readAllLines(Path.of("/proc/sys/kernel/hostname")),
            Files.getAttribute(directory, "unix:dev"),
            Files.getAttribute(directory, "unix:ino"),
            directory);
    identity = UUID.nameUUIDFromBytes(parts.toString().getBytes(UTF_8));
  }

  /** Locks {@code path}, after it has detached the mount of a killed predecessor. */
  public static MountPoint acquire(Path path) throws IOException {
    int descriptor = openDirectory(path);
    Path directory = path.toRealPath();
    if (!Files.isDirectory(directory)) {
      throw new IOException("the mount point " + path + " is not a directory");
    }
    if (Files.getFileStore(directory).type().equals("fuse." + SUBTYPE)) {
      throw new IOException("ChainFS is already mounted at " + path);
    }
    long deadline = System.nanoTime() + LOCK_TIMEOUT_NANOS;
    while (Libc.flock(descriptor, Libc.LOCK_EX | Libc.LOCK_NB) != 0) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("another process holds the lock of the mount point " + path);
      }
      LockSupport.parkNanos(LOCK_POLL_NANOS);
    }
    try (Stream<Path> entries = Files.list(directory)) {
      entries
          .findAny()
          .ifPresent(entry -> LOGGER.warn("The mount hides local files, such as {}", entry));
    }
    return new MountPoint(directory);
  }

  /**
   * Returns an ID of the locked inode in this boot of this host. The lock proves that every other
   * process that has had this ID has exited.
   */
  public UUID getIdentity() {
    return identity;
  }

  /** Attaches a new connection, through libfuse 3, and returns its descriptor. */
  int mount(boolean readOnly, boolean allowOther) throws IOException {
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
    detachMount(directory);
  }

  private static int openDirectory(Path path) throws IOException {
    while (true) {
      try {
        return Libc.open(path.toString(), Libc.O_CLOEXEC);
      } catch (LastErrorException e) {
        if (e.getErrorCode() != Errno.ENOTCONN.getNumber()
            && e.getErrorCode() != Errno.ECONNABORTED.getNumber()) {
          throw new IOException("cannot open the mount point " + path + ": " + e.getMessage());
        }
        detachMount(path);
      }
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
