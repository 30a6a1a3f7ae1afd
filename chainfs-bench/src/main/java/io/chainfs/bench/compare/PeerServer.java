package io.chainfs.bench.compare;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.chainfs.bench.support.JavaProcess;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A process of a peer system, with its output in a log file. */
final class PeerServer implements Closeable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final JavaProcess child;
  private final Path logFile;

  PeerServer(ProcessBuilder builder, Path logFile) throws IOException {
    this.logFile = logFile;
    child = new JavaProcess(builder.redirectErrorStream(true).redirectOutput(logFile.toFile()));
  }

  long getPid() {
    return child.getProcess().pid();
  }

  /** Waits until {@code lineCount} lines of the log contain {@code text}. */
  void awaitLogLines(String text, int lineCount) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    while (Files.readString(logFile, ISO_8859_1).lines().filter(line -> line.contains(text)).count()
        < lineCount) {
      if (!child.getProcess().isAlive() || System.nanoTime() > deadline) {
        throw new IOException("pid=" + getPid() + " did not log '" + text + "'; see " + logFile);
      }
      Thread.sleep(100);
    }
  }

  /** Waits for the process to exit, and throws if its status is not 0. */
  void awaitSuccess() throws IOException, InterruptedException {
    int status = child.getProcess().waitFor();
    if (status != 0) {
      throw new IOException(
          "pid=" + getPid() + " exited with status=" + status + "; see " + logFile);
    }
  }

  @Override
  public void close() {
    child.close();
  }
}
