package io.chainfs.gateway.support;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.chainfs.client.ChainFsOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds the first bytes of a connection in a temporary file. TCP delivers a disconnect only after
 * the bytes that precede it, so they must be read before it is known whether to store them.
 * Thread-safe.
 */
public final class InputSpool implements Closeable {
  /**
   * Exceeds the socket buffers of both ends, so a direct client that sends more is still connected.
   * Without a bound, the copy of a long body would outlast the client's response timeout.
   */
  private static final int MAX_BYTES = 64 << 20;

  // Guarded by this.
  private @Nullable FileChannel file;
  private long length;
  private long capacity = MAX_BYTES;
  private boolean sealed;

  /** Consumes {@code source} unless the spool is sealed. Bytes that do not fit seal it. */
  public synchronized boolean tryAppend(ByteBuffer source) throws IOException {
    sealed |= length + source.remaining() > capacity;
    try {
      while (!sealed && source.hasRemaining()) {
        if (file == null) {
          file =
              FileChannel.open(
                  Files.createTempFile("chainfs-spool-", null), READ, WRITE, DELETE_ON_CLOSE);
        }
        length += file.write(source, length);
      }
    } catch (IOException e) {
      throw new IOException("the gateway cannot write a temporary file in java.io.tmpdir: " + e, e);
    }
    return !sealed;
  }

  /** Accepts as many more bytes as an empty spool, even if it was sealed. */
  public synchronized void extendCapacity() {
    capacity = length + MAX_BYTES;
    sealed = false;
  }

  public synchronized void sealInput() {
    sealed = true;
  }

  /** Seals the spool and writes its bytes to {@code output}. */
  public synchronized CompletableFuture<Void> copyToFile(
      ChainFsOutputStream output, Executor executor) {
    sealInput();
    if (file == null) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    copyRemaining(
        file, ByteBuffer.allocate(GatewayLimits.BUFFER_BYTES).flip(), output, executor, result);
    return result;
  }

  private static void copyRemaining(
      FileChannel source,
      ByteBuffer buffer,
      ChainFsOutputStream output,
      Executor executor,
      CompletableFuture<Void> result) {
    try {
      do {
        source.read(buffer.compact());
        if (!buffer.flip().hasRemaining()) {
          result.complete(null);
          return;
        }
        output.tryWrite(buffer);
      } while (!buffer.hasRemaining());
      output
          .whenWritable()
          .thenRunAsync(() -> copyRemaining(source, buffer, output, executor, result), executor);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      result.completeExceptionally(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    sealInput();
    if (file != null) {
      file.close();
    }
  }
}
