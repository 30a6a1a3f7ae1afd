package io.chainfs.bench;

import io.chainfs.bench.backend.Backend;
import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.backend.BackendProvider;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** An in-memory backend. The client setting {@code defect} selects a misbehavior. */
public final class MemoryBackendProvider implements BackendProvider {
  static final int STALL_MILLIS = 500;
  private static final int DEFECTIVE_FLUSH_NUMBER = 2;

  enum Defect {
    NONE,
    CORRUPT_LAST_BYTE,
    LOSE_LAST_BYTE,
    CORRUPT_POSITIONED_READ,
    EARLY_FOLLOWER_EOF,
    STALL_FLUSH,
    FAIL_FLUSH,
    BLOCK_FLUSH
  }

  @Override
  public String getName() {
    return "memory";
  }

  @Override
  public Backend createBackend(URI uri, Map<String, String> clientSettings) {
    Client client =
        new Client(Defect.valueOf(clientSettings.get("defect")), new ConcurrentHashMap<>());
    return () -> client;
  }

  private static final class MemoryFile implements BackendClient.Output {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final Defect defect;
    volatile boolean closed;
    int flushCount;

    MemoryFile(Defect defect) {
      this.defect = defect;
    }

    @Override
    public void write(byte[] buffer, int length) {
      bytes.write(buffer, 0, length);
    }

    @Override
    public void flush() {
      flushAsync().join();
    }

    @Override
    public CompletableFuture<?> flushAsync() {
      CompletableFuture<Void> future = new CompletableFuture<>();
      return switch (++flushCount == DEFECTIVE_FLUSH_NUMBER ? defect : Defect.NONE) {
        case STALL_FLUSH -> future.completeOnTimeout(null, STALL_MILLIS, TimeUnit.MILLISECONDS);
        case FAIL_FLUSH -> CompletableFuture.failedFuture(new IOException("injected failure"));
        case BLOCK_FLUSH -> future;
        default -> future.completeOnTimeout(null, 1, TimeUnit.MILLISECONDS);
      };
    }

    @Override
    public void abort() {
      closed = true;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  private record Client(Defect defect, Map<String, MemoryFile> files) implements BackendClient {
    @Override
    public Output create(String path, long blockSize) {
      return files.computeIfAbsent(path, key -> new MemoryFile(defect));
    }

    @Override
    public Output append(String path) {
      return files.get(path);
    }

    @Override
    public InputStream open(String path) {
      byte[] bytes = files.get(path).bytes.toByteArray();
      if (defect == Defect.CORRUPT_LAST_BYTE && bytes.length > 0) {
        bytes[bytes.length - 1]++;
      }
      return new ByteArrayInputStream(
          bytes, 0, Math.max(0, bytes.length - (defect == Defect.LOSE_LAST_BYTE ? 1 : 0)));
    }

    @Override
    public InputStream follow(String path) {
      MemoryFile file = files.get(path);
      return new ByteArrayInputStream(new byte[0]) {
        @Override
        public synchronized int read(byte[] buffer, int offset, int length) {
          boolean ended;
          do {
            LockSupport.parkNanos(1_000_000);
            ended = file.closed || defect == Defect.EARLY_FOLLOWER_EOF;
            buf = file.bytes.toByteArray();
            count = defect == Defect.EARLY_FOLLOWER_EOF ? 1 : buf.length;
          } while (pos == count && !ended);
          return super.read(buffer, offset, length);
        }
      };
    }

    @Override
    public PositionedInput openPositioned(String path) {
      byte[] bytes = files.get(path).bytes.toByteArray();
      if (defect == Defect.CORRUPT_POSITIONED_READ) {
        Arrays.fill(bytes, (byte) 0);
      }
      return new PositionedInput() {
        @Override
        public void readFully(long position, byte[] buffer) {
          System.arraycopy(bytes, (int) position, buffer, 0, buffer.length);
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public long getLength(String path) {
      return files.get(path).bytes.size();
    }

    @Override
    public void recoverLease(String path) {
      files.get(path).close();
    }

    @Override
    public void rename(String source, String destination) {
      files.put(destination, files.remove(source));
    }

    @Override
    public void delete(String path) {
      files.remove(path);
    }

    @Override
    public void close() {}
  }
}
