package io.chainfs.mount;

import io.chainfs.mount.fuse.Errno;
import io.chainfs.mount.fuse.ErrnoException;
import io.chainfs.mount.fuse.MountPoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the kernel request a file's attributes, because only a reply can lower its length.
 * Thread-safe.
 *
 * <p>A child process calls {@code stat}, since this process must not access its own mount. It uses
 * a temporary alias, which also reaches a file that another machine has renamed. The alias is in a
 * hidden directory: a lookup in the root would wait for a rename there, which waits for the file.
 */
final class InodeRefresher {
  /** No file has this ID. */
  static final long DIRECTORY_ID = -2;

  /** Also ends that deadlock if the kernel has evicted the hidden directory. */
  private static final long TIMEOUT_SECONDS = 5;

  private final MountPoint mountPoint;
  private final String directoryName = ".chainfs-refresh-" + UUID.randomUUID();
  private final Map<String, Node> nodesByAlias = new ConcurrentHashMap<>();

  InodeRefresher(MountPoint mountPoint) {
    this.mountPoint = mountPoint;
  }

  boolean isHiddenDirectory(Node parent, String name) {
    return parent.id == NodeTable.ROOT_ID && name.equals(directoryName);
  }

  /** Makes the kernel look the hidden directory up, so that refreshes need no lock of the root. */
  void cacheDirectory() throws IOException {
    runStat("absent").destroyForcibly();
  }

  @Nullable Node findNode(String alias) {
    return nodesByAlias.get(alias);
  }

  /**
   * Returns once the kernel's length is from a request that began during this call, and the kernel
   * ignores the replies to all earlier ones. The {@code stat} sends {@code LOOKUP} and then {@code
   * GETATTR}. An earlier reply can void only the first, and voids all other earlier replies too.
   */
  void refreshInode(Node node) throws IOException {
    String alias = UUID.randomUUID().toString();
    nodesByAlias.put(alias, node);
    try {
      Process process = runStat(alias);
      boolean timedOut = process.isAlive();
      process.destroyForcibly();
      if (timedOut || process.exitValue() != 0) {
        throw new ErrnoException(
            Errno.ESTALE,
            "the kernel's length may be outdated, and stat of %s/%s %s"
                .formatted(directoryName, alias, timedOut ? "timed out" : "failed"));
      }
    } finally {
      nodesByAlias.remove(alias);
    }
  }

  /** Returns the process once it has exited, or after the timeout. */
  private Process runStat(String alias) throws IOException {
    Path path = mountPoint.resolveDirectory().resolve(directoryName).resolve(alias);
    Process process =
        new ProcessBuilder("sh", "-c", "test -f \"$0\"", path.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    return process.onExit().completeOnTimeout(process, TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
