package io.chainfs.mount.fuse;

import com.sun.jna.LastErrorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shell that aborts the connection once this process is killed. A notification can wait in the
 * kernel for a read that the killed process will never answer. Its thread then keeps the process
 * and the connection alive, and every caller would hang.
 */
final class AbortWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AbortWatchdog.class);
  private static final Path CONTROL_DIRECTORY = Path.of("/sys/fs/fuse/connections");

  /** The first thread is a zombie as soon as it is killed. Standard output is the abort file. */
  private static final String SCRIPT =
      "while read -r pid name state rest <\"/proc/$0/stat\" && [ \"$state\" != Z ];"
          + " do sleep 1; done; echo 1";

  private AbortWatchdog() {}

  static void startProcess(Path directory) {
    try {
      String relativePath = MountApi.getConnectionId(directory) + "/abort";
      Path abortFile = CONTROL_DIRECTORY.resolve(relativePath);
      if (!Files.exists(abortFile)) {
        abortFile = MountApi.mountControlFileSystem().resolve(relativePath);
      }
      // In its own session, it survives a signal to this process group.
      new ProcessBuilder("setsid", "sh", "-c", SCRIPT, Long.toString(ProcessHandle.current().pid()))
          .redirectOutput(abortFile.toFile())
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start();
    } catch (IOException | LastErrorException e) {
      LOGGER.warn(
          "Without fusectl at {}, a kill during a sendfile can leave this mount hanging: {}",
          CONTROL_DIRECTORY,
          e.getMessage());
    }
  }
}
