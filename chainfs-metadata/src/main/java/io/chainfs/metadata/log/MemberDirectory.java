package io.chainfs.metadata.log;

import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.RocksDbStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The locked {@code metadata.directory} and its working store. See docs/metadata-group.md. */
final class MemberDirectory implements AutoCloseable {
  static final String IDENTITY_FILE_NAME = "member.properties";

  private static final String INCARNATION_PREFIX = "member-";

  /** Ratis ignores the votes of members with empty logs, so every member starts at a snapshot. */
  private static final TermIndex INITIAL_POSITION = TermIndex.valueOf(1, 1);

  private final Path root;
  private final FileChannel lockChannel;
  private final RocksDbStore store;

  private MemberDirectory(Path root, FileChannel lockChannel, RocksDbStore store) {
    this.root = root;
    this.lockChannel = lockChannel;
    this.store = store;
  }

  static MemberDirectory open(Settings settings) throws IOException {
    Path root = GroupSettings.getDirectory(settings);
    DurableFiles.createDirectories(root);
    FileChannel lockChannel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("metadata.directory " + root + " is in use by another process");
      }
      long cacheBytes = settings.get(GroupSettings.CACHE_SIZE);
      return new MemberDirectory(
          root, lockChannel, RocksDbStore.createEmpty(root.resolve("working-store"), cacheBytes));
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  Path getRoot() {
    return root;
  }

  RocksDbStore getStore() {
    return store;
  }

  Path getRaftDirectory(MemberIdentity identity) {
    return getIncarnationDirectory(identity).resolve("raft");
  }

  SnapshotStore openSnapshots(MemberIdentity identity) throws IOException {
    return SnapshotStore.open(getSnapshotRoot(identity));
  }

  /** Returns null if the directory is not formatted. */
  @Nullable MemberIdentity readIdentity() throws IOException {
    return Files.exists(getIdentityFile()) ? MemberIdentity.read(getIdentityFile()) : null;
  }

  void writeIdentity(MemberIdentity identity) throws IOException {
    identity.write(getIdentityFile());
  }

  /** Atomically switches to a new member ID with an empty state. */
  MemberIdentity createEmptyIncarnation(String clusterId, MemberIdentity.Origin origin)
      throws IOException {
    Path temporaryDirectory = root.resolve("empty-store.tmp");
    try (RocksDbStore emptyStore = RocksDbStore.createEmpty(temporaryDirectory, 0)) {
      return createIncarnation(clusterId, origin, emptyStore);
    } finally {
      FileUtils.deleteFully(temporaryDirectory);
    }
  }

  /** Atomically switches to a new member ID whose first snapshot is {@code initialState}. */
  MemberIdentity createIncarnation(
      String clusterId, MemberIdentity.Origin origin, RocksDbStore initialState)
      throws IOException {
    MemberIdentity identity = MemberIdentity.create(clusterId, origin);
    long index = Math.max(INITIAL_POSITION.getIndex(), initialState.getAppliedIndex());
    SnapshotStore.create(getSnapshotRoot(identity))
        .createSnapshot(initialState, TermIndex.valueOf(INITIAL_POSITION.getTerm(), index));
    writeIdentity(identity);
    return identity;
  }

  void deleteOtherIncarnations(MemberIdentity identity) throws IOException {
    for (Path entry : DurableFiles.listDirectory(root)) {
      if (entry.getFileName().toString().matches(INCARNATION_PREFIX + "[0-9a-f]{16}")
          && !entry.equals(getIncarnationDirectory(identity))) {
        FileUtils.deleteFully(entry);
      }
    }
  }

  @Override
  public void close() throws IOException {
    store.close();
    lockChannel.close();
  }

  private Path getIdentityFile() {
    return root.resolve(IDENTITY_FILE_NAME);
  }

  private Path getSnapshotRoot(MemberIdentity identity) {
    return getIncarnationDirectory(identity).resolve("snapshots");
  }

  private Path getIncarnationDirectory(MemberIdentity identity) {
    return root.resolve(INCARNATION_PREFIX + identity.memberId());
  }
}
