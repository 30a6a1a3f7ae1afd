package io.chainfs.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.config.Settings;
import io.chainfs.storage.replica.Replica;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.NettyTransport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the store on real threads and files. */
class LocalStoreTest {
  private final List<Throwable> uncaughtErrors = new CopyOnWriteArrayList<>();
  private final NettyTransport transport = NettyTransport.create("store", 1, uncaughtErrors::add);

  @TempDir Path directory;
  private Network network;
  private int diskThreadCount = 4;

  @AfterEach
  void closeTransport() {
    transport.close();
    assertThat(uncaughtErrors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void mixedAppendsSurviveJournalRecyclingAndReopening(int threadCount) throws Exception {
    diskThreadCount = threadCount;
    ReplicaStore store = openStore();
    for (long replicaId = 1; replicaId <= 3; replicaId++) {
      writeReplica(store, replicaId);
    }
    callOnLoop(() -> store.getReplica(1).seal(4_500_000));
    callOnLoop(() -> store.deleteReplica(3));
    await()
        .untilAsserted(
            () ->
                assertThat(directory.resolve("data"))
                    .isDirectoryContaining("glob:**/1_*.sealed")
                    .isDirectoryNotContaining("glob:**/3_*"));
    callOnLoop(store::close);

    ReplicaStore reopened = openStore();
    assertThat(reopened.isJournalLost()).isFalse();
    assertThat(reopened.listReplicas(0, 10))
        .map(Replica::getDurableLength)
        .containsExactly(4_500_000L, 5_000_000L);
    for (Replica replica : reopened.listReplicas(0, 10)) {
      for (long offset : new long[] {0, replica.getLength() - 3_000_000}) {
        Replica.Chunks chunks = callOnLoop(() -> replica.read(offset, 3_000_000));
        StoreFixture.verifyChunks(replica.getBlockId(), offset, 3_000_000, chunks);
      }
    }
    callOnLoop(reopened::close);
  }

  @Test
  void readsDuringUncachedWriteBackAreCorrectAndDeletionClosesTheFile() throws Exception {
    ReplicaStore store = openStore();
    callOnLoop(() -> store.createReplica(1, 1, 1).sync());
    Replica replica = store.getReplica(1);
    for (int index = 0; index < 100; index++) {
      int byteCount = index % 25 == 0 ? 1_500_001 : 70_001;
      callOnLoop(
          () -> {
            StoreFixture.appendContent(replica, byteCount, false);
            return replica.sync();
          });
      long offset = replica.getLength() - 1_400_000;
      StoreFixture.verifyChunks(
          1, offset, 1_400_000, callOnLoop(() -> replica.read(offset, 1_400_000)));
    }
    assertThat(countOpenReplicaFiles()).isPositive();
    callOnLoop(() -> store.deleteReplica(1));
    await().until(() -> countOpenReplicaFiles() == 0);
    callOnLoop(store::close);
  }

  @Test
  void directoryAndFilesArePrivate() throws Exception {
    Path data = Files.createDirectory(directory.resolve("data"));
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
    ReplicaStore store = openStore();
    writeReplica(store, 1);
    callOnLoop(store::close);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
        .isEqualTo("rwx------");
    try (Stream<Path> files = Files.list(data)) {
      assertThat(files.toList())
          .hasSizeGreaterThan(3)
          .allSatisfy(
              file ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                      .isEqualTo("rw-------"));
    }
  }

  @Test
  void directoryInUseIsRefused() throws Exception {
    ReplicaStore store = openStore();
    assertThatThrownBy(this::openStore).hasMessageContaining("in use by another storage node");
    callOnLoop(store::close);
  }

  @Test
  void regularFileAsDirectoryIsRefusedWithItsPath() throws Exception {
    Path file = Files.createFile(directory.resolve("data"));
    assertThatThrownBy(this::openStore).hasMessageContaining(file.toString());
  }

  private long countOpenReplicaFiles() throws IOException {
    long count = 0;
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        try {
          Path file = Files.readSymbolicLink(descriptor);
          count +=
              file.startsWith(directory.toRealPath()) && file.toString().contains(".open") ? 1 : 0;
        } catch (NoSuchFileException closed) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return count;
  }

  private void writeReplica(ReplicaStore store, long replicaId) throws Exception {
    callOnLoop(() -> store.createReplica(replicaId, replicaId, 1).sync());
    for (int index = 0; index < 20; index++) {
      callOnLoop(
          () -> {
            Replica replica = store.getReplica(replicaId);
            StoreFixture.appendContent(replica, 200_000, true);
            StoreFixture.appendContent(replica, 50_000, false);
            return replica.sync();
          });
    }
  }

  private ReplicaStore openStore() throws Exception {
    Settings settings =
        Settings.of(
            Map.of(
                "storage.data.directories",
                directory.resolve("data").toString(),
                "storage.journal.size",
                "1MiB",
                "storage.cache.size",
                "2MiB",
                "storage.rewrite.delay",
                "10ms",
                "storage.disk.threads",
                Integer.toString(diskThreadCount),
                "storage.reserved.size",
                "1MiB"));
    network = transport.createNetwork(settings);
    ReplicaStore openedStore =
        ReplicaStores.openLocalShards(
                1,
                index -> network.getEventLoop(),
                network.getAllocator(),
                settings,
                new SimpleMeterRegistry())
            .get(1, TimeUnit.MINUTES)
            .get(0);
    network.getEventLoop().execute(openedStore::acceptDirectories);
    return openedStore;
  }

  private <T> T callOnLoop(Callable<CompletableFuture<T>> operation) throws Exception {
    FutureTask<CompletableFuture<T>> task = new FutureTask<>(operation);
    network.getEventLoop().execute(task);
    return task.get().get(1, TimeUnit.MINUTES);
  }
}
