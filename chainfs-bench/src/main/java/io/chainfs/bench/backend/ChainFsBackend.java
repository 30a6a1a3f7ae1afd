package io.chainfs.bench.backend;

import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.PipelineRecovery;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** ChainFS through its public Java API. */
final class ChainFsBackend implements Backend {
  private static final Duration FOLLOW_TIMEOUT = Duration.ofSeconds(10);

  private final URI uri;
  private final Map<String, String> settings;
  private final Queue<RecoveryEvent> recoveries = new ConcurrentLinkedQueue<>();

  ChainFsBackend(URI uri, Map<String, String> settings) {
    this.uri = uri;
    this.settings = settings;
  }

  @Override
  public BackendClient connect() throws IOException {
    ChainFsClient client = ChainFsClient.connect(uri, settings);
    client.setRecoveryListener(this::addRecovery);
    return new Client(client);
  }

  @Override
  public List<RecoveryEvent> listRecoveries() {
    return List.copyOf(recoveries);
  }

  private void addRecovery(PipelineRecovery recovery) {
    recoveries.add(
        new RecoveryEvent(
            recovery.blockId(),
            System.nanoTime(),
            recovery.blamedAddress(),
            recovery.cause(),
            recovery.planned(),
            recovery.attemptCount(),
            List.of(
                recovery.detection(),
                recovery.stamp(),
                recovery.copy(),
                recovery.commit(),
                recovery.resend())));
  }

  private record Client(ChainFsClient client) implements BackendClient {
    @Override
    public Optional<ChainFsClient> findChainFsClient() {
      return Optional.of(client);
    }

    @Override
    public Output create(String path, long blockSize) throws IOException {
      return new StreamOutput(client.create(path, CreateOptions.DEFAULT.withBlockSize(blockSize)));
    }

    @Override
    public Output append(String path) throws IOException {
      return new StreamOutput(client.append(path));
    }

    @Override
    public InputStream open(String path) throws IOException {
      return client.open(path);
    }

    @Override
    public InputStream follow(String path) throws IOException {
      return new FollowingInputStream(client.open(path));
    }

    @Override
    public PositionedInput openPositioned(String path) throws IOException {
      return new StreamInput(client.open(path));
    }

    @Override
    public long getLength(String path) throws IOException {
      return client.getStatus(path).length();
    }

    @Override
    public void delete(String path) throws IOException {
      client.delete(path, true);
    }

    @Override
    public void rename(String source, String destination) throws IOException {
      client.rename(source, destination);
    }

    @Override
    public void recoverLease(String path) throws IOException {
      client.recoverLease(path);
    }

    @Override
    public void close() {
      client.close();
    }
  }

  private record StreamOutput(ChainFsOutputStream stream) implements BackendClient.Output {
    @Override
    public void write(byte[] buffer, int length) throws IOException {
      stream.write(buffer, 0, length);
    }

    @Override
    public void flush() throws IOException {
      stream.flush();
    }

    @Override
    public CompletableFuture<?> flushAsync() {
      return stream.flushAsync();
    }

    @Override
    public void abort() {
      stream.abort();
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  private record StreamInput(ChainFsInputStream stream) implements BackendClient.PositionedInput {
    @Override
    public void readFully(long position, byte[] buffer) throws IOException {
      stream.readFully(position, ByteBuffer.wrap(buffer));
    }

    @Override
    public void close() {
      stream.close();
    }
  }

  private static final class FollowingInputStream extends FilterInputStream {
    private final ChainFsInputStream stream;

    FollowingInputStream(ChainFsInputStream stream) {
      super(stream);
      this.stream = stream;
    }

    @Override
    public int read() throws IOException {
      awaitDataOrClose();
      return stream.read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      awaitDataOrClose();
      return stream.read(buffer, offset, length);
    }

    private void awaitDataOrClose() throws IOException {
      boolean hasData = false;
      while (!hasData && stream.isFileOpen()) {
        hasData = stream.awaitData(FOLLOW_TIMEOUT);
      }
    }
  }
}
