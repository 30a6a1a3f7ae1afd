package io.chainfs.bench.mount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.support.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A local file that its own small Python process writes with {@code write} and {@code fdatasync}.
 * The process ends with its standard input. Used by one thread at a time.
 *
 * <p>A JVM that starts nodes must not write to a mount itself: its child would close the inherited
 * descriptors, and so wait for a flush that may need the new node.
 */
public final class WriterProcess implements BackendClient.Output {
  private static final int SYNC = -1;
  private static final int CLOSE = -2;

  /** The mount stores a write of up to this size completely or not at all. */
  private static final int MAX_WRITE_SIZE = 512 << 10;

  private static final int ENOENT = 2;
  private static final int EBUSY = 16;
  private static final int ESTALE = 116;

  private final Path file;
  private final DataOutputStream commands;
  private final DataInputStream results;
  private final long startOffset;

  /** Starts its thread at the first asynchronous call. */
  private final ExecutorService resultReader =
      Executors.newSingleThreadExecutor(Tasks.createDaemonFactory("writer-results"));

  /** Creates {@code file}, or appends to it. */
  public WriterProcess(Path file, boolean append) throws IOException {
    this.file = file;
    String script;
    try (InputStream resource = WriterProcess.class.getResourceAsStream("file_writer.py")) {
      script = new String(requireNonNull(resource).readAllBytes(), UTF_8);
    }
    Process process =
        new ProcessBuilder("python3", "-ISc", script, file.toString(), append ? "append" : "create")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    commands = new DataOutputStream(process.getOutputStream());
    results = new DataInputStream(process.getInputStream());
    startOffset = readResult();
  }

  public long getStartOffset() {
    return startOffset;
  }

  @Override
  public void write(byte[] buffer, int length) throws IOException {
    for (int offset = 0; offset < length; offset += MAX_WRITE_SIZE) {
      int byteCount = Math.min(MAX_WRITE_SIZE, length - offset);
      commands.writeInt(byteCount);
      commands.write(buffer, offset, byteCount);
    }
  }

  /** Must not overlap an asynchronous call. */
  @Override
  public void flush() throws IOException {
    sendCommand(SYNC);
    readResult();
  }

  /** Completes with the length of the file. */
  @Override
  public CompletableFuture<Long> flushAsync() {
    return runCommandAsync(SYNC);
  }

  /** Completes with the length of the file, after all earlier calls. */
  public CompletableFuture<Long> closeAsync() {
    return runCommandAsync(CLOSE).whenComplete((length, error) -> abort());
  }

  @Override
  public void close() throws IOException {
    try {
      sendCommand(CLOSE);
      readResult();
    } finally {
      abort();
    }
  }

  @Override
  public void abort() {
    resultReader.shutdown();
    try {
      commands.close();
    } catch (IOException e) {
      // The process has already exited.
    }
  }

  private CompletableFuture<Long> runCommandAsync(int command) {
    try {
      sendCommand(command);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return readResult();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        resultReader);
  }

  private void sendCommand(int command) throws IOException {
    commands.writeInt(command);
    commands.flush();
  }

  private long readResult() throws IOException {
    long result = results.readLong();
    if (result >= 0) {
      return result;
    }
    ErrorCode code =
        switch ((int) -result) {
          case ENOENT -> ErrorCode.FILE_NOT_FOUND;
          case EBUSY -> ErrorCode.LEASE_HELD;
          case ESTALE -> ErrorCode.LEASE_LOST;
          default -> ErrorCode.INTERNAL;
        };
    throw new ChainFsException(code, "writing " + file + " failed with errno=" + -result);
  }
}
