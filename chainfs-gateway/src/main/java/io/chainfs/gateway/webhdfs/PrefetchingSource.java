package io.chainfs.gateway.webhdfs;

import io.chainfs.gateway.support.InputSpool;
import java.io.Closeable;
import java.io.IOException;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * A body whose first bytes go to a spool while its file is being opened, so that they hide no
 * disconnect. {@link #read} returns the remaining bytes. Thread-safe.
 */
final class PrefetchingSource extends Request.Wrapper implements Closeable {
  private final InputSpool spool;

  // Guarded by this.
  private boolean prefetching;
  private Content.@Nullable Chunk deferredChunk;

  PrefetchingSource(Request request, InputSpool spool) {
    super(request);
    this.spool = spool;
    prefetching = RequestBody.canHideDisconnect(request);
  }

  /** Spools what has arrived. It demands nothing, because that would send {@code 100 Continue}. */
  synchronized void prefetchChunks() {
    while (prefetching && (deferredChunk = super.read()) != null) {
      try {
        prefetching =
            !Content.Chunk.isFailure(deferredChunk)
                && !deferredChunk.isLast()
                && spool.tryAppend(deferredChunk.getByteBuffer());
      } catch (IOException e) {
        // The reader spools the rest of deferredChunk, and reports the error if it persists.
        prefetching = false;
      }
      if (prefetching) {
        releaseChunk();
      }
    }
  }

  /** Only bytes that are read from now on can prove that the client is still connected. */
  synchronized void stopPrefetching() {
    prefetching = false;
    spool.extendCapacity();
  }

  @Override
  public synchronized Content.@Nullable Chunk read() {
    Content.Chunk chunk = deferredChunk;
    deferredChunk = null;
    return chunk == null ? super.read() : chunk;
  }

  /** Also closes the spool. */
  @Override
  public synchronized void close() throws IOException {
    prefetching = false;
    releaseChunk();
    spool.close();
  }

  private void releaseChunk() {
    if (deferredChunk != null) {
      deferredChunk.release();
      deferredChunk = null;
    }
  }
}
