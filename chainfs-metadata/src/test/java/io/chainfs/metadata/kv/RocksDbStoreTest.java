package io.chainfs.metadata.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.metadata.kv.KeyValueStore.Mutation;
import io.chainfs.protocol.message.CheckpointFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbStoreTest {
  private static final byte[] LAST_KEY = {-1, -1, -1};

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final InMemoryKeyValueStore expected = new InMemoryKeyValueStore();
  private RocksDbStore store;

  @BeforeEach
  void createStore() throws IOException {
    store = RocksDbStore.createEmpty(directory.resolve("working"), 8 << 20);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsMatchASortedMap() {
    for (int index = 1; index <= 300; index++) {
      writeBatch(index, store, expected);
      byte[] startKey = drawKey();
      byte[] endKey = drawKey();
      assertThat(store.get(startKey)).isEqualTo(expected.get(startKey));
      assertThat(scanRange(store, startKey, endKey, 20))
          .isEqualTo(scanRange(expected, startKey, endKey, 20));
    }
    assertSameContent();
  }

  @Test
  void snapshotIsUnaffectedByLaterWritesAndExpiresWithItsDatabase() throws IOException {
    for (int index = 1; index <= 300; index += 3) {
      writeBatch(index, store, expected);
      List<StoreSnapshot> snapshots = List.of(store.createSnapshot(), expected.createSnapshot());
      byte[] key = drawKey();
      byte[] expectedValue = expected.get(key);
      var expectedRows = scanRange(expected, key, LAST_KEY, 20);
      writeBatch(index + 1, store, expected);
      writeBatch(index + 2, store, expected);
      for (StoreSnapshot snapshot : snapshots) {
        assertThat(snapshot.get(key)).isEqualTo(expectedValue);
        assertThat(scanRange(snapshot, key, LAST_KEY, 20)).isEqualTo(expectedRows);
        snapshot.release();
      }
    }

    StoreSnapshot snapshot = store.createSnapshot();
    Path checkpoint = directory.resolve("checkpoint");
    store.loadCheckpoint(checkpoint, store.createCheckpoint(checkpoint));
    assertThatThrownBy(() -> snapshot.get(LAST_KEY))
        .isInstanceOf(StoreSnapshot.ExpiredException.class);
    snapshot.release();
  }

  @Test
  void checkpointIsUnaffectedByLaterWritesAndCanBeLoadedRepeatedly() throws IOException {
    writeBatch(7, store, expected);
    List<CheckpointFile> files = store.createCheckpoint(directory.resolve("first"));

    for (int loadCount = 0; loadCount < 2; loadCount++) {
      writeBatch(8, store);
      store.createCheckpoint(directory.resolve("second"));
      store.loadCheckpoint(directory.resolve("first"), files);
      assertSameContent();
    }
  }

  @Test
  void digestsAgreeAcrossCheckpointsAndDifferForGoodAfterADifferentWrite() throws IOException {
    store.startDigest();
    writeBatch(1, store);
    try (RocksDbStore other = RocksDbStore.createEmpty(directory.resolve("other"), 8 << 20)) {
      other.loadCheckpoint(
          directory.resolve("first"), store.createCheckpoint(directory.resolve("first")));
      other.startDigest();
      writeBatch(2, store, other);
      assertThat(other.getDigests().findDigest(2)).isEqualTo(store.getDigests().findDigest(2));
      writeBatch(3, store);
      writeBatch(3, other);
      writeBatch(4, store, other);
      assertThat(store.getDigests().conflictsWith(other.getDigests().findDigest(4))).isTrue();
    }
  }

  @Test
  void damagedManifestWithoutRecordedChecksumsIsRefusedOrHarmless() throws IOException {
    writeBatch(1, store, expected);
    Path checkpoint = directory.resolve("checkpoint");
    store.createCheckpoint(checkpoint);
    Path manifest = checkpoint.resolve(Files.readString(checkpoint.resolve("CURRENT")).strip());
    byte[] content = Files.readAllBytes(manifest);
    int omissionCount = 0;
    for (int length = content.length; length > 0; length -= 16) {
      Files.write(manifest, Arrays.copyOf(content, length));
      try {
        store.loadCheckpoint(checkpoint, CheckpointFiles.describeCheckpoint(checkpoint));
        assertSameContent();
      } catch (CorruptStateException e) {
        assertThat(length).isLessThan(content.length);
        omissionCount += e.getMessage().contains("omits the tables") ? 1 : 0;
      }
    }
    assertThat(omissionCount).isPositive();
  }

  @Test
  void libraryIsLoadedFromTheTemporaryDirectoryIfTheStoreIsMountedNoexec() throws IOException {
    List<String> attempts = new ArrayList<>();
    RocksDbLibrary.Loader loader =
        path -> {
          attempts.add(path);
          if (attempts.size() != 2) {
            throw new UnsatisfiedLinkError("failed to map segment from shared object");
          }
        };
    RocksDbLibrary.loadLibrary(directory, loader);
    assertThat(Path.of(attempts.get(1))).isNotEqualTo(directory).doesNotExist();
    assertThatThrownBy(() -> RocksDbLibrary.loadLibrary(directory, loader))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(directory.toString(), "noexec");
  }

  @Test
  void closedStoreRefusesAccess() {
    store.close();

    assertThatThrownBy(() -> store.get(LAST_KEY)).isInstanceOf(IllegalStateException.class);
  }

  private void assertSameContent() {
    assertThat(store.getAppliedIndex()).isEqualTo(expected.getAppliedIndex());
    assertThat(scanRange(store, new byte[0], LAST_KEY, Integer.MAX_VALUE))
        .isEqualTo(scanRange(expected, new byte[0], LAST_KEY, Integer.MAX_VALUE));
  }

  private void writeBatch(long index, KeyValueStore... targets) {
    List<Mutation> mutations =
        Stream.generate(
                () ->
                    new Mutation(
                        drawKey(), random.nextInt(3) == 0 ? null : new byte[random.nextInt(4)]))
            .limit(20)
            .toList();
    for (KeyValueStore target : targets) {
      target.write(mutations, index);
    }
  }

  private byte[] drawKey() {
    return new byte[] {(byte) random.nextInt(256), (byte) random.nextInt(4)};
  }

  private static List<String> scanRange(
      KeyValueReader source, byte[] startKey, byte[] endKey, int limit) {
    List<String> entries = new ArrayList<>();
    source.scan(
        startKey,
        endKey,
        (key, value) ->
            entries.add(HexFormat.of().formatHex(key) + "=" + value.length)
                && entries.size() < limit);
    return entries;
  }
}
