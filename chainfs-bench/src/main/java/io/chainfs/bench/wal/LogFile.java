package io.chainfs.bench.wal;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.explain.SlowFlushes;
import io.chainfs.bench.support.Content;
import io.chainfs.bench.support.ContentFiles;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** One file of a writer's log: a header that is flushed at creation, followed by records. */
final class LogFile {
  final String path;
  final Content content;
  final BackendClient.Output output;
  final long headerLength;

  /** Reaches zero when no follower needs the file any longer. */
  final CountDownLatch activeFollowers;

  /** Completes when the writer leaves this file; empty after the writer's last file. */
  final CompletableFuture<Optional<LogFile>> successor = new CompletableFuture<>();

  // Updated by the writer. Other threads read them after successor has completed.
  long writtenLength;
  long flushedLength;
  final SlowFlushes slowFlushes = new SlowFlushes();

  /** Creates the file. Flushing the header sets up the pipeline before the first record is due. */
  LogFile(BackendClient client, String path, long blockSize, long headerLength, int followerCount)
      throws IOException {
    this.path = path;
    this.headerLength = headerLength;
    content = new Content(path);
    activeFollowers = new CountDownLatch(followerCount);
    output = client.create(path, blockSize);
    writtenLength = ContentFiles.writeContent(output, content, headerLength, length -> true);
    output.flush();
    flushedLength = writtenLength;
  }

  /**
   * Appends the next {@code length} bytes of the content, using {@code buffer} as scratch space.
   */
  void appendContent(long length, byte[] buffer) throws IOException {
    long endOffset = writtenLength + length;
    while (writtenLength < endOffset) {
      int chunkLength = (int) Math.min(buffer.length, endOffset - writtenLength);
      content.fillBuffer(writtenLength, buffer, chunkLength);
      writtenLength += chunkLength;
      output.write(buffer, chunkLength);
    }
  }
}
