package io.chainfs.metadata.log.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Records whether the member's log derives from a copy of a directory, and so may lack committed
 * entries. No program that copies files can set their change time. Thread-safe.
 *
 * <p>The file holds the change time of the lock file, which is never modified, or else {@code
 * copy}. Release 0.4.0 ignores it.
 */
public final class CopyMarker {
  private static final byte[] COPY_CONTENT = "copy\n".getBytes(UTF_8);

  private final Path file;
  private final byte[] originalContent;
  private volatile boolean copy;
  private boolean storedAsCopy;

  CopyMarker(Path file, Path lockFile) throws IOException {
    this.file = file;
    originalContent = (readChangeTime(lockFile) + "\n").getBytes(UTF_8);
    boolean exists = DurableFiles.exists(file);
    storedAsCopy = exists && !Arrays.equals(Files.readAllBytes(file), originalContent);
    copy = storedAsCopy;
    if (!exists) {
      writeFile();
    }
  }

  /**
   * Detects a copy by rsync, which skips the unchanged lock file. It sets an old modification time
   * on each file that it replaces, whereas the member's own writes set both times to one value.
   * Must precede the opening of the log.
   */
  public void checkFileTimes(IncarnationFiles files) throws IOException {
    Path acknowledgments = files.getAcknowledgmentPath();
    if (DurableFiles.exists(acknowledgments)
        && !readChangeTime(acknowledgments).equals(Files.getLastModifiedTime(acknowledgments))) {
      setCopy(true);
      store();
    }
  }

  public boolean isCopy() {
    return copy;
  }

  /** Does no I/O. {@link #store} must follow before a vote or an append relies on {@code true}. */
  public void setCopy(boolean copy) {
    this.copy = copy;
  }

  /** Writes the file if the value has changed. */
  public synchronized void store() throws IOException {
    if (copy != storedAsCopy) {
      writeFile();
    }
  }

  private void writeFile() throws IOException {
    boolean value = copy;
    DurableFiles.replaceFile(file, value ? COPY_CONTENT : originalContent);
    storedAsCopy = value;
  }

  private static Object readChangeTime(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ctime");
  }
}
