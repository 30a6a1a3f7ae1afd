package io.chainfs.bench.stream;

import io.chainfs.bench.backend.BackendClient.PositionedInput;
import io.chainfs.bench.support.Content;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** Reads and verifies ranges at uniformly random, unaligned positions. Not thread-safe. */
final class PositionedReader implements Closeable {
  private final PositionedInput input;
  private final Content content;
  private final byte[] buffer;

  PositionedReader(PositionedInput input, Content content, int readSize) {
    this.input = input;
    this.content = content;
    buffer = new byte[readSize];
  }

  void readRandomRange(long fileSize) throws IOException {
    long position = ThreadLocalRandom.current().nextLong(fileSize - buffer.length + 1);
    input.readFully(position, buffer);
    content.verifyBuffer(position, buffer, buffer.length);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
