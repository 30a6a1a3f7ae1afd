package io.chainfs.metadata.log.directory;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The locked {@code metadata.directory} and its working store. See docs/metadata-group.md. */
public final class MemberDirectory implements AutoCloseable {
  static final String IDENTITY_FILE_NAME = "member.properties";

  static final String LOCK_FILE_NAME = "lock";
  private static final String INCARNATION_PREFIX = "member-";

  /** Ratis ignores the votes of members with empty logs, so every member starts at a snapshot. */
  private static final TermIndex INITIAL_POSITION = TermIndex.valueOf(1, 1);

  private final Path root;
  private final FileChannel lockChannel;
  private final RocksDbStore store;
  private volatile @Nullable MemberIdentity storedIdentity;

  private MemberDirectory(Path root, FileChannel lockChannel, RocksDbStore store) {
    this.root = root;
    this.lockChannel = lockChannel;
    this.store = store;
  }

  public static MemberDirectory open(Settings settings) throws IOException {
    Path root = GroupSettings.getDirectory(settings);
    DurableFiles.createPrivateDirectory(root);
    FileChannel lockChannel =
        FileChannel.open(
            root.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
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

  public Path getRoot() {
    return root;
  }

  public RocksDbStore getStore() {
    return store;
  }

  public IncarnationFiles getFiles(MemberIdentity identity) {
    return getFiles(root, identity);
  }

  static IncarnationFiles getFiles(Path root, MemberIdentity identity) {
    return new IncarnationFiles(root.resolve(INCARNATION_PREFIX + identity.memberId()));
  }

  /** Migrates a directory of format version 1 first. An interrupted migration is repeated. */
  public SnapshotStore openSnapshots(MemberIdentity identity) throws IOException {
    IncarnationFiles files = getFiles(identity);
    if (identity.formatVersion() == 1) {
      files.describeVersion1Snapshot().writeManifest();
      DurableFiles.createPrivateDirectory(files.root());
      writeIdentity(identity);
    }
    return SnapshotStore.open(files.getSnapshotRoot());
  }

  /** Returns null if the directory is not formatted. */
  public @Nullable MemberIdentity readIdentity() throws IOException {
    storedIdentity =
        Files.exists(getIdentityFile()) ? MemberIdentity.read(getIdentityFile()) : null;
    if (storedIdentity == null) {
      // An interrupted format leaves an incarnation too, but one without a log.
      for (Path incarnation : listIncarnations()) {
        if (Files.exists(new IncarnationFiles(incarnation).getRaftDirectory())) {
          throw new IOException(
              getIdentityFile()
                  + " is missing, but "
                  + incarnation
                  + " holds a Raft log; move the directory aside and start the member on an empty one");
        }
      }
    }
    return storedIdentity;
  }

  public void writeIdentity(MemberIdentity identity) throws IOException {
    identity.write(getIdentityFile());
    storedIdentity = identity;
  }

  /** Returns an empty string while it is unknown. Thread-safe. */
  public String getClusterUuid() {
    MemberIdentity identity = storedIdentity;
    return identity == null ? "" : identity.clusterUuid();
  }

  public void recordClusterUuid(String clusterUuid) throws IOException {
    if (!clusterUuid.isEmpty()) {
      writeIdentity(requireNonNull(storedIdentity).withClusterUuid(clusterUuid));
    }
  }

  /** Atomically switches to a new member ID with an empty state. */
  public MemberIdentity createEmptyIncarnation(String clusterId, MemberIdentity.Origin origin)
      throws IOException {
    Path temporaryDirectory = root.resolve("empty-store.tmp");
    try (RocksDbStore emptyStore = RocksDbStore.createEmpty(temporaryDirectory, 0)) {
      return createIncarnation(
          MemberIdentity.create(clusterId, getClusterUuid(), origin), emptyStore);
    } finally {
      FileUtils.deleteFully(temporaryDirectory);
    }
  }

  /** Atomically switches to a new member ID whose first snapshot is {@code initialState}. */
  MemberIdentity createIncarnation(MemberIdentity identity, RocksDbStore initialState)
      throws IOException {
    DurableFiles.createPrivateDirectory(getFiles(identity).root());
    long index = Math.max(INITIAL_POSITION.getIndex(), initialState.getAppliedIndex());
    SnapshotStore.create(getFiles(identity).getSnapshotRoot())
        .createSnapshot(
            initialState, TermIndex.valueOf(INITIAL_POSITION.getTerm(), index), ByteString.EMPTY);
    writeIdentity(identity);
    return identity;
  }

  public void deleteOtherIncarnations(MemberIdentity identity) throws IOException {
    for (Path entry : listIncarnations()) {
      if (!entry.equals(getFiles(identity).root())) {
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

  private List<Path> listIncarnations() throws IOException {
    return DurableFiles.listDirectory(root).stream()
        .filter(
            entry -> entry.getFileName().toString().matches(INCARNATION_PREFIX + "[0-9a-f]{16}"))
        .toList();
  }
}
