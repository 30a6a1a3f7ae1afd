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
 * a temporary alias in the root, which also reaches a file that another machine has renamed.
 */
final class InodeRefresher {
  /** Also ends a deadlock with an unlink that holds the root's lock and waits for the file's. */
  private static final long TIMEOUT_SECONDS = 5;

  private final MountPoint mountPoint;
  private final Map<String, Node> nodesByAlias = new ConcurrentHashMap<>();

  InodeRefresher(MountPoint mountPoint) {
    this.mountPoint = mountPoint;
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
    String alias = ".chainfs-refresh-" + UUID.randomUUID();
    Path path = mountPoint.resolveDirectory().resolve(alias);
    nodesByAlias.put(alias, node);
    try {
      Process process =
          new ProcessBuilder("sh", "-c", "test -f \"$0\"", path.toString())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      process.onExit().completeOnTimeout(process, TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
      boolean timedOut = process.isAlive();
      process.destroyForcibly();
      if (timedOut || process.exitValue() != 0) {
        throw new ErrnoException(
            Errno.ESTALE,
            "the kernel's length may be outdated, and stat of %s %s"
                .formatted(path, timedOut ? "timed out" : "failed"));
      }
    } finally {
      nodesByAlias.remove(alias);
    }
  }
}
