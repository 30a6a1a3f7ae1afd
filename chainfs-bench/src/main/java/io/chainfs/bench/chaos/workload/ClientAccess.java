package io.chainfs.bench.chaos.workload;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Data files through the Java client. */
record ClientAccess(ChainFsClient client) implements FileAccess {
  @Override
  public Output create(String path, long blockSize) throws IOException {
    return new StreamOutput(client.create(path, CreateOptions.DEFAULT.withBlockSize(blockSize)), 0);
  }

  @Override
  public Output append(String path) throws IOException {
    ChainFsOutputStream stream = client.append(path);
    return new StreamOutput(stream, stream.getLength());
  }

  @Override
  public Input open(String path) throws IOException {
    return new StreamInput(client.open(path));
  }

  @Override
  public Length getLength(String path) throws IOException {
    FileStatus status = client.getStatus(path);
    return new Length(status.length(), status.open());
  }

  @Override
  public void delete(String path) throws IOException {
    client.delete(path);
  }

  private record StreamOutput(ChainFsOutputStream stream, long startOffset) implements Output {
    @Override
    public long getStartOffset() {
      return startOffset;
    }

    @Override
    public void write(ByteBuffer data) throws IOException {
      stream.write(data);
    }

    @Override
    public int tryWrite(ByteBuffer data) throws IOException {
      return stream.tryWrite(data);
    }

    @Override
    public CompletableFuture<Long> flushAsync() {
      return stream.flushAsync();
    }

    @Override
    public CompletableFuture<Long> closeAsync() {
      return stream.closeAsync();
    }

    @Override
    public boolean closeChecksLease() {
      return true;
    }

    @Override
    public void abandon() {
      stream.abort();
      // The close of an aborted stream fails after all pending flushes have completed.
      stream.closeAsync().exceptionally(error -> 0L).join();
    }
  }

  private record StreamInput(ChainFsInputStream stream) implements Input {
    @Override
    public Length getLength() {
      return new Length(stream.getLength(), stream.isFileOpen());
    }

    @Override
    public void seek(long offset) throws IOException {
      stream.seek(offset);
    }

    @Override
    public int read(byte[] buffer) throws IOException {
      return stream.read(buffer);
    }

    @Override
    public boolean awaitData(Duration timeout) throws IOException {
      return stream.awaitData(timeout);
    }

    @Override
    public void close() {
      stream.close();
    }
  }
}
