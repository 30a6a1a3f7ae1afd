package io.chainfs.bench.hadoop;

import io.chainfs.bench.backend.BackendClient;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LeaseRecoverable;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.io.IOUtils;

/** One uncached {@link FileSystem} instance. */
record HadoopClient(FileSystem fileSystem, boolean useHsync) implements BackendClient {
  private static final short REPLICA_COUNT = 3;
  private static final int BUFFER_SIZE = 64 * 1024;
  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private record HadoopOutput(FSDataOutputStream stream, boolean useHsync) implements Output {
    @Override
    public void write(byte[] buffer, int length) throws IOException {
      stream.write(buffer, 0, length);
    }

    @Override
    public void flush() throws IOException {
      if (useHsync) {
        stream.hsync();
      } else {
        stream.hflush();
      }
    }

    @Override
    public void abort() {
      IOUtils.closeStream(stream);
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  private record HadoopInput(FSDataInputStream stream) implements PositionedInput {
    @Override
    public void readFully(long position, byte[] buffer) throws IOException {
      stream.readFully(position, buffer);
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  @Override
  public Output create(String path, long blockSize) throws IOException {
    Path file = new Path(path);
    long effectiveBlockSize =
        blockSize == DEFAULT_BLOCK_SIZE ? fileSystem.getDefaultBlockSize(file) : blockSize;
    return wrapStream(
        fileSystem.create(file, false, BUFFER_SIZE, REPLICA_COUNT, effectiveBlockSize));
  }

  @Override
  public Output append(String path) throws IOException {
    return wrapStream(fileSystem.append(new Path(path)));
  }

  @Override
  public InputStream open(String path) throws IOException {
    return fileSystem.open(new Path(path));
  }

  @Override
  public PositionedInput openPositioned(String path) throws IOException {
    return new HadoopInput(fileSystem.open(new Path(path)));
  }

  @Override
  public long getLength(String path) throws IOException {
    return fileSystem.getFileStatus(new Path(path)).getLen();
  }

  @Override
  public void delete(String path) throws IOException {
    if (!fileSystem.delete(new Path(path), true)) {
      throw new IOException("delete returned false for path=" + path);
    }
  }

  @Override
  public void rename(String source, String destination) throws IOException {
    if (!fileSystem.rename(new Path(source), new Path(destination))) {
      throw new IOException("cannot rename " + source + " to " + destination);
    }
  }

  @Override
  public void recoverLease(String path) throws IOException {
    LeaseRecoverable recoverable = (LeaseRecoverable) fileSystem;
    Path file = new Path(path);
    long deadline = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    for (boolean closed = recoverable.recoverLease(file);
        !closed;
        closed = recoverable.isFileClosed(file)) {
      if (System.nanoTime() > deadline) {
        throw new IOException(
            path + " is open " + RECOVERY_TIMEOUT.toSeconds() + " s after recoverLease");
      }
      LockSupport.parkNanos(RECOVERY_POLL_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }

  private Output wrapStream(FSDataOutputStream stream) throws IOException {
    // FSDataOutputStream silently substitutes flush() if the wrapped stream is not Syncable.
    if (!stream.hasCapability(StreamCapabilities.HSYNC)) {
      throw new IOException("the streams of " + fileSystem.getUri() + " lack the hsync capability");
    }
    return new HadoopOutput(stream, useHsync);
  }
}
