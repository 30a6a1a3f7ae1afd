package io.chainfs.bench.chaos.workload;

import io.chainfs.bench.mount.WriterProcess;
import io.chainfs.client.error.Errors;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Data files through two mounts of the cluster's root. Reads use the second, so that its kernel
 * caches learn nothing from the writes, as on another machine.
 */
record MountAccess(Path writeRoot, Path readRoot) implements FileAccess {
  private interface FileCall<T> {
    T run() throws IOException;
  }

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A mount has no way to select {@code blockSize}. */
  @Override
  public Output create(String path, long blockSize) throws IOException {
    return new ProcessOutput(new WriterProcess(resolvePath(writeRoot, path), /* append= */ false));
  }

  @Override
  public Output append(String path) throws IOException {
    return new ProcessOutput(new WriterProcess(resolvePath(writeRoot, path), /* append= */ true));
  }

  @Override
  public Input open(String path) throws IOException {
    Path file = resolvePath(readRoot, path);
    return new ChannelInput(file, callFile(file, () -> FileChannel.open(file)));
  }

  @Override
  public Length getLength(String path) throws IOException {
    Path file = resolvePath(readRoot, path);
    return new Length(callFile(file, () -> Files.size(file)), /* fileOpen= */ true);
  }

  @Override
  public void delete(String path) throws IOException {
    Path file = resolvePath(writeRoot, path);
    callFile(
        file,
        () -> {
          Files.delete(file);
          return file;
        });
  }

  private static Path resolvePath(Path root, String path) {
    return Path.of(root.toString(), path);
  }

  /** Converts errors to those that the checkers know. Java exposes ESTALE only as text. */
  private static <T> T callFile(Path file, FileCall<T> call) throws IOException {
    try {
      return call.run();
    } catch (IOException e) {
      boolean stale = String.valueOf(e.getMessage()).endsWith("Stale file handle");
      if (!stale && !(e instanceof NoSuchFileException)) {
        throw e;
      }
      ErrorCode code =
          stale && Files.exists(file) ? ErrorCode.STALE_STAMP : ErrorCode.FILE_NOT_FOUND;
      throw Errors.createTypedException(new ChainFsException(code, e.toString()));
    }
  }

  private record ProcessOutput(WriterProcess process) implements Output {
    @Override
    public long getStartOffset() {
      return process.getStartOffset();
    }

    @Override
    public void write(ByteBuffer data) throws IOException {
      byte[] bytes = new byte[data.remaining()];
      data.duplicate().get(bytes);
      process.write(bytes, bytes.length);
    }

    /** The pipe holds the few records that a log can have pending. */
    @Override
    public int tryWrite(ByteBuffer data) throws IOException {
      write(data);
      return data.remaining();
    }

    @Override
    public CompletableFuture<Long> flushAsync() {
      return process.flushAsync();
    }

    @Override
    public CompletableFuture<Long> closeAsync() {
      return process.closeAsync();
    }

    @Override
    public boolean closeChecksLease() {
      return false;
    }

    /** The kernel closes the files of a crashed program too. */
    @Override
    public void abandon() {
      process.closeAsync().exceptionally(error -> 0L).join();
    }
  }

  private record ChannelInput(Path file, FileChannel channel) implements Input {
    @Override
    public Length getLength() throws IOException {
      long length = callFile(file, channel::size);
      // The size of a deleted file is only the last one that the mount saw.
      callFile(file, () -> Files.size(file));
      return new Length(length, /* fileOpen= */ true);
    }

    @Override
    public void seek(long offset) throws IOException {
      channel.position(offset);
    }

    @Override
    public int read(byte[] buffer) throws IOException {
      return callFile(file, () -> channel.read(ByteBuffer.wrap(buffer)));
    }

    @Override
    public boolean awaitData(Duration timeout) {
      LockSupport.parkNanos(Math.min(timeout.toNanos(), POLL_INTERVAL_NANOS));
      return true;
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
