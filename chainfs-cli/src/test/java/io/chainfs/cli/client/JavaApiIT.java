package io.chainfs.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.DirectoryPage;
import io.chainfs.client.FileStatus;
import io.chainfs.client.PipelineRecovery;
import io.chainfs.client.error.LeaseHeldException;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.UnavailableException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The blocking layer of the Java client, against real processes. */
@Timeout(120)
class JavaApiIT {
  @RegisterExtension
  static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of("block.size", "1MiB"));

  private static final int WINDOW_BYTES = 256 << 10;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private ChainFsClient client;

  @BeforeEach
  void connectClient() throws IOException {
    client =
        ChainFsClient.connect(
            CLUSTER.getUri(), Map.of("client.write.window.size", WINDOW_BYTES + "B"));
  }

  @AfterEach
  void closeClient() {
    client.close();
    threads.shutdownNow();
  }

  @Test
  void pathWithAnUnpairedSurrogateDoesNotNameAnotherFile() throws IOException {
    client.create("/name?").close();
    String path = "/name" + Character.MIN_SURROGATE;

    assertThatThrownBy(() -> client.open(path)).hasMessageContaining("surrogate");
    assertThatThrownBy(() -> client.rename(path, "/other")).hasMessageContaining("surrogate");
    assertThatThrownBy(() -> client.delete(path)).hasMessageContaining("surrogate");
    client.rename("/name?", "/name" + Character.toString(0x1F600));
  }

  @Test
  void closeAsyncNeverCutsAConcurrentWrite() throws Exception {
    byte[] record = new byte[64 * WINDOW_BYTES];
    ChainFsOutputStream output = client.create("/close-during-write");
    Future<?> write =
        threads.submit(
            () -> {
              output.write(record);
              return null;
            });
    while (output.getLength() == 0) {
      Thread.onSpinWait();
    }

    assertThat(output.closeAsync().get()).isEqualTo(record.length);
    write.get();
    assertThat(client.getStatus("/close-during-write").length()).isEqualTo(record.length);
  }

  @Test
  void loneWriterLeavesItsLoopToOtherCallers() throws Exception {
    try (ChainFsOutputStream output = client.create("/lone-writer")) {
      for (int round = 1; round <= 5; round++) {
        for (int index = 1; index < 50; index++) {
          output.write(index);
          output.flush();
        }
        output.write(0);
        assertThat(output.flushAsync().get()).isEqualTo(50L * round);
        assertThat(client.getStatus("/lone-writer").length()).isEqualTo(50L * round);
      }
    }
    assertThat(client.getMetrics().flushLatency().getCount()).isEqualTo(250);
  }

  @Test
  void closeOfTheClientAbortsItsStreamsOnEveryLoop() throws Exception {
    List<ChainFsOutputStream> outputs = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      outputs.add(client.create("/spread/" + index));
    }
    for (ChainFsOutputStream output : outputs) {
      output.write(1);
      output.flush();
    }
    assertThat(client.listDirectory("/spread")).map(FileStatus::length).hasSize(8).containsOnly(1L);

    client.close();

    for (ChainFsOutputStream output : outputs) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  output.write(1);
                  output.flush();
                }
              })
          .isInstanceOf(LeaseLostException.class);
    }
  }

  @Test
  void streamChangesItsClassWithoutARebuild() throws IOException {
    List<PipelineRecovery> recoveries = new CopyOnWriteArrayList<>();
    client.setRecoveryListener(recoveries::add);
    try (ChainFsOutputStream output = client.create("/bulk-then-log")) {
      output.write(new byte[700 << 10]);
      for (int index = 0; index < 20; index++) {
        output.write(index);
        output.flush();
      }
    }
    // A loaded host may cause a rebuild, but that blames a node.
    assertThat(recoveries).noneMatch(recovery -> recovery.blamedAddress().isEmpty());
  }

  @Test
  void everyKindOfReadReturnsTheWrittenBytes() throws IOException {
    byte[] content = writeRandomFile("/reads", 9_000_001);
    Random random = new Random(1);

    try (ChainFsInputStream input = client.open("/reads")) {
      client.rename("/reads", "/renamed");
      assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
      for (int index = 0; index < 60; index++) {
        int length = random.nextInt(1 << random.nextInt(23));
        int offset = random.nextInt(content.length - length);
        ByteBuffer expected = ByteBuffer.wrap(content, offset, length);
        ByteBuffer actual =
            index % 2 == 0 ? ByteBuffer.allocate(length) : ByteBuffer.allocateDirect(length);
        switch (index % 3) {
          case 0 -> input.readFully(offset, actual);
          case 1 -> input.readFullyAsync(offset, actual).join();
          default -> {
            input.seek(offset);
            actual.put(input.readNBytes(length));
          }
        }
        assertThat(actual.flip()).isEqualTo(expected);
      }
      assertThat(input.read(content.length, ByteBuffer.allocate(1))).isEqualTo(-1);
      assertThatThrownBy(() -> input.readFully(content.length - 1, ByteBuffer.allocate(2)))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void concurrentWritesAreNotInterleaved() throws Exception {
    int recordBytes = WINDOW_BYTES * 3 / 2;
    try (ChainFsOutputStream output = client.create("/concurrent")) {
      List<Future<?>> writers = new ArrayList<>();
      for (byte value = 0; value < 8; value++) {
        byte[] record = new byte[recordBytes];
        Arrays.fill(record, value);
        writers.add(
            threads.submit(
                () -> {
                  output.write(record);
                  output.flush();
                  return null;
                }));
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }

    try (ChainFsInputStream input = client.open("/concurrent")) {
      assertThat(input.getLength()).isEqualTo(8L * recordBytes);
      while (input.available() > 0) {
        byte[] record = input.readNBytes(recordBytes);
        assertThat(IntStream.range(0, recordBytes).map(index -> record[index]).distinct())
            .hasSize(1);
      }
    }
  }

  @Test
  void callbackMayWriteAndFlushAsynchronously() throws IOException {
    try (ChainFsOutputStream output = client.create("/callback")) {
      CompletableFuture<Long> flush =
          runInFlushCallback(
                  output,
                  () -> {
                    output.write(1);
                    return output.flushAsync();
                  })
              .join();

      assertThat(flush.join()).isEqualTo(output.getLength());
    }
  }

  @Test
  void blockingCallInACallbackFails() throws IOException {
    try (ChainFsOutputStream output = client.create("/blocking")) {
      assertThatThrownBy(runInFlushCallback(output, () -> client.getStatus("/"))::join)
          .hasCauseInstanceOf(IllegalStateException.class)
          .hasMessageContaining("event loop");
    }
  }

  @Test
  void partialWriteInACallbackAbortsTheStream() throws IOException {
    ChainFsOutputStream output = client.create("/partial");

    CompletableFuture<Long> write =
        runInFlushCallback(
            output,
            () -> {
              output.write(new byte[16 * WINDOW_BYTES]);
              return output.getLength();
            });

    assertThatThrownBy(write::join).hasCauseInstanceOf(IllegalStateException.class);
    assertThatThrownBy(() -> output.write(1)).isInstanceOf(LeaseLostException.class);
  }

  @Test
  void interruptedReadLeavesTheStreamUsable() throws IOException {
    byte[] content = writeRandomFile("/interrupted", 3_000_000);

    try (ChainFsInputStream input = client.open("/interrupted")) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> input.read(new byte[content.length]))
          .isInstanceOf(InterruptedIOException.class);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(Arrays.mismatch(input.readAllBytes(), content)).isEqualTo(-1);
    }
  }

  @Test
  void closeEndsAnotherThreadsWait() throws IOException {
    client.create("/waiting").close();
    ChainFsInputStream input = client.open("/waiting");
    Future<Boolean> wait =
        threads.submit(() -> input.awaitData(Duration.ofSeconds(Long.MAX_VALUE)));

    assertThat(input.awaitData(Duration.ofMillis(100))).isFalse();
    input.close();

    assertThatThrownBy(wait::get).hasMessageContaining("the input stream is closed");
  }

  @Test
  void listingIsPaged() throws IOException {
    for (String name : List.of("c", "a", "b")) {
      client.createDirectories("/paged/" + name);
    }

    DirectoryPage first = client.listDirectory("/paged", "", 2);
    DirectoryPage second = client.listDirectory("/paged", first.nextStartAfter(), 2);

    assertThat(first.entries())
        .extracting(FileStatus::path)
        .containsExactly("/paged/a", "/paged/b");
    assertThat(second.entries()).extracting(FileStatus::getName).containsExactly("c");
    assertThat(List.of(first.hasMore(), second.hasMore())).containsExactly(true, false);
  }

  @Test
  void errorsAreTyped() throws IOException {
    ChainFsOutputStream output = client.create("/typed");

    assertThatThrownBy(() -> client.open("/absent")).isInstanceOf(PathNotFoundException.class);
    assertThatThrownBy(() -> client.create("/typed")).isInstanceOf(PathExistsException.class);
    assertThatThrownBy(() -> client.append("/typed")).isInstanceOf(LeaseHeldException.class);
    output.write(1);
    client.recoverLease("/typed");
    assertThatThrownBy(output.flushAsync()::join).hasCauseInstanceOf(LeaseLostException.class);
    client.close();
    assertThatThrownBy(() -> client.getStatus("/")).isInstanceOf(UnavailableException.class);
  }

  private byte[] writeRandomFile(String path, int length) throws IOException {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    try (ChainFsOutputStream output = client.create(path)) {
      output.write(content);
    }
    return content;
  }

  /** Repeats if the flush completes so early that its callback runs on the calling thread. */
  private static <T> CompletableFuture<T> runInFlushCallback(
      ChainFsOutputStream output, Callable<T> callback) throws IOException {
    Thread caller = Thread.currentThread();
    CompletableFuture<T> result = new CompletableFuture<>();
    while (!result.isDone()) {
      output.write(0);
      output
          .flushAsync()
          .thenRun(
              () -> {
                try {
                  if (!Thread.currentThread().equals(caller)) {
                    result.complete(callback.call());
                  }
                } catch (Exception e) {
                  result.completeExceptionally(e);
                }
              })
          .join();
    }
    return result;
  }
}
