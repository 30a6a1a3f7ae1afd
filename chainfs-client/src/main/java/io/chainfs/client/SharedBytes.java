package io.chainfs.client;

import java.nio.ByteBuffer;

/**
 * Verified bytes in the client's own memory. Close it once, and do not use the buffer afterward.
 */
public final class SharedBytes implements AutoCloseable {
  private final ByteBuffer buffer;
  private final Runnable releaser;

  SharedBytes(ByteBuffer buffer, Runnable releaser) {
    this.buffer = buffer.asReadOnlyBuffer();
    this.releaser = releaser;
  }

  public ByteBuffer getBuffer() {
    return buffer;
  }

  @Override
  public void close() {
    releaser.run();
  }
}
