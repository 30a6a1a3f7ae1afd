package io.chainfs.client;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * A file, or an addition to one, that no reader sees until it is published. If its writer dies, it
 * is freed when its lease expires. Thread-safe.
 */
public interface StagedFile extends Closeable {
  /** Returns the stream of the content. Closing it publishes nothing. */
  ChainFsOutputStream getOutput();

  /** After the last write, completes once {@link #publish} need not wait for the content. */
  default CompletableFuture<Long> finishContentAsync() {
    return getOutput().closeAsync();
  }

  /** Publishes the file with the mode, owner and group of the file that it replaces, if any. */
  default void publish() throws IOException {
    publish(true);
  }

  /**
   * Closes the stream, and atomically gives the file its path or appends it to its target.
   *
   * @param keepAttributes if false, a replacement has the mode, owner and group of a new file
   */
  void publish(boolean keepAttributes) throws IOException;

  /** Discards the file unless it is published. */
  @Override
  void close() throws IOException;
}
