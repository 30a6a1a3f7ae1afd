package io.chainfs.bench.chaos.workload;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An interface to the data files. The methods mean what those of the Java client do. */
interface FileAccess {
  /** {@code fileOpen} is false only if the file is known to be closed. */
  record Length(long byteCount, boolean fileOpen) {}

  interface Output {
    long getStartOffset();

    void write(ByteBuffer data) throws IOException;

    int tryWrite(ByteBuffer data) throws IOException;

    CompletableFuture<Long> flushAsync();

    CompletableFuture<Long> closeAsync();

    /** Whether a close fails after a lease recovery even if it has no bytes to flush. */
    boolean closeChecksLease();

    /** Stops without a confirmed close, and waits for the pending flushes. */
    void abandon();
  }

  interface Input extends Closeable {
    Length getLength() throws IOException;

    void seek(long offset) throws IOException;

    int read(byte[] buffer) throws IOException;

    boolean awaitData(Duration timeout) throws IOException;
  }

  Output create(String path, long blockSize) throws IOException;

  Output append(String path) throws IOException;

  Input open(String path) throws IOException;

  Length getLength(String path) throws IOException;

  void delete(String path) throws IOException;
}
