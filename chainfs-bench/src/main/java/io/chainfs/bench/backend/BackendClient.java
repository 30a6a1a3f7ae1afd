package io.chainfs.bench.backend;

import io.chainfs.client.ChainFsClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One client of a {@link Backend}. Thread-safe. The default methods are optional operations. */
public interface BackendClient extends Closeable {
  /** Selects the cluster's block size in {@link #create}. */
  long DEFAULT_BLOCK_SIZE = 0;

  /** A file open for writing. Used by one thread at a time. */
  interface Output extends Closeable {
    /** Appends {@code buffer[0, length)}. The caller may reuse {@code buffer} afterward. */
    void write(byte[] buffer, int length) throws IOException;

    /** Blocks until the system has acknowledged all written bytes. */
    void flush() throws IOException;

    default CompletableFuture<?> flushAsync() throws IOException {
      throw createUnsupportedError("asynchronous flushes");
    }

    /** Releases the client's resources after a failure or a lease recovery. */
    void abort();
  }

  /** A file open for positioned reads. Used by one thread at a time. */
  interface PositionedInput extends Closeable {
    void readFully(long position, byte[] buffer) throws IOException;
  }

  /** Creates a file and its missing parent directories. */
  Output create(String path, long blockSize) throws IOException;

  InputStream open(String path) throws IOException;

  /** Deletes a file, or a directory with its content. */
  void delete(String path) throws IOException;

  /** Opens a stream that waits for new bytes and ends when the file is closed. */
  default InputStream follow(String path) throws IOException {
    throw createUnsupportedError("followers");
  }

  default PositionedInput openPositioned(String path) throws IOException {
    throw createUnsupportedError("positioned reads");
  }

  default long getLength(String path) throws IOException {
    throw createUnsupportedError("file status");
  }

  default Output append(String path) throws IOException {
    throw createUnsupportedError("append");
  }

  default void rename(String source, String destination) throws IOException {
    throw createUnsupportedError("rename");
  }

  /** Revokes the writer's lease and blocks until the file is closed. */
  default void recoverLease(String path) throws IOException {
    throw createUnsupportedError("lease recovery");
  }

  /** Returns the underlying client, through which a run asks the cluster why it was slow. */
  default Optional<ChainFsClient> findChainFsClient() {
    return Optional.empty();
  }

  private static IOException createUnsupportedError(String operation) {
    return new IOException("the backend does not support " + operation);
  }
}
