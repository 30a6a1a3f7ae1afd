package io.chainfs.hadoop;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.internal.read.BufferFill;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.apache.hadoop.fs.ByteBufferPositionedReadable;
import org.apache.hadoop.fs.ByteBufferReadable;
import org.apache.hadoop.fs.CanUnbuffer;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileRange;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.StreamCapabilities;

/** Adapts {@link ChainFsInputStream} to Hadoop's stream interfaces. */
final class HadoopInputStream extends FSInputStream
    implements ByteBufferReadable, ByteBufferPositionedReadable, CanUnbuffer, StreamCapabilities {
  private static final int MAX_CONCURRENT_RANGE_COUNT = 16;

  private final ChainFsInputStream input;
  private final FileSystem.Statistics statistics;

  HadoopInputStream(ChainFsInputStream input, FileSystem.Statistics statistics) {
    this.input = input;
    this.statistics = statistics;
  }

  @Override
  public int read() throws IOException {
    int value = HadoopErrors.call(input::read);
    statistics.incrementBytesRead(value < 0 ? 0 : 1);
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    return read(ByteBuffer.wrap(target, offset, length));
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    return runRead(() -> input.read(target));
  }

  @Override
  public int read(long fileOffset, byte[] target, int offset, int length) throws IOException {
    validatePositionedReadArgs(fileOffset, target, offset, length);
    return read(fileOffset, ByteBuffer.wrap(target, offset, length));
  }

  @Override
  public int read(long fileOffset, ByteBuffer target) throws IOException {
    return runRead(() -> input.read(fileOffset, target));
  }

  @Override
  public void readFully(long fileOffset, ByteBuffer target) throws IOException {
    int byteCount = target.remaining();
    HadoopErrors.run(() -> input.readFully(fileOffset, target));
    statistics.incrementBytesRead(byteCount);
  }

  /** Reads the ranges in parallel and without blocking. They may overlap. */
  @Override
  public void readVectored(List<? extends FileRange> ranges, IntFunction<ByteBuffer> allocator)
      throws IOException {
    for (FileRange range : ranges) {
      checkRange(range);
    }
    List<CompletableFuture<ByteBuffer>> reads = new ArrayList<>();
    for (FileRange range : ranges) {
      ByteBuffer target = allocator.apply(range.getLength()).clear().limit(range.getLength());
      int predecessorIndex = reads.size() - MAX_CONCURRENT_RANGE_COUNT;
      BufferFill<ByteBuffer> read = new BufferFill<>();
      Runnable start =
          () ->
              read.startSource(
                  () -> readRange(range, target.duplicate()),
                  () -> target,
                  HadoopErrors::translateFailure);
      if (predecessorIndex < 0) {
        start.run();
      } else {
        reads.get(predecessorIndex).whenCompleteAsync((data, error) -> start.run());
      }
      reads.add(read);
      range.setData(read);
      // Statistics belong to the calling thread, so they are counted before the data arrives.
      statistics.incrementBytesRead(range.getLength());
    }
  }

  @Override
  public void seek(long position) throws IOException {
    input.seek(position);
  }

  @Override
  public long getPos() {
    return input.getPosition();
  }

  /** Returns false, because a read that fails has already tried every replica. */
  @Override
  public boolean seekToNewSource(long position) {
    return false;
  }

  @Override
  public long skip(long byteCount) throws IOException {
    return input.skip(byteCount);
  }

  @Override
  public int available() throws IOException {
    return input.available();
  }

  @Override
  public void unbuffer() {
    input.releaseBuffers();
  }

  @Override
  public boolean hasCapability(String capability) {
    return switch (capability.toLowerCase(Locale.ROOT)) {
      case READBYTEBUFFER, PREADBYTEBUFFER, UNBUFFER, VECTOREDIO -> true;
      default -> false;
    };
  }

  @Override
  public void close() {
    input.close();
  }

  private int runRead(HadoopErrors.Call<Integer> read) throws IOException {
    int byteCount = HadoopErrors.call(read);
    statistics.incrementBytesRead(Math.max(0, byteCount));
    return byteCount;
  }

  private void checkRange(FileRange range) throws EOFException {
    if (range.getLength() < 0) {
      throw new IllegalArgumentException("length is negative in " + range);
    }
    if (range.getOffset() < 0 || range.getOffset() > input.getLength() - range.getLength()) {
      throw new EOFException(range + " is outside a file with length=" + input.getLength());
    }
  }

  private CompletableFuture<Void> readRange(FileRange range, ByteBuffer target) {
    try {
      return input.readFullyAsync(range.getOffset(), target);
    } catch (IOException e) {
      return failedFuture(e);
    }
  }
}
