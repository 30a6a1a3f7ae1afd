package io.chainfs.metadata.log.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.config.Settings;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.GroupSettings;
import io.chainfs.metadata.log.LogPosition;
import io.chainfs.metadata.log.snapshot.Snapshot;
import io.chainfs.metadata.log.snapshot.SnapshotStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locked {@code metadata.directory} and its working store.
 *
 * <pre>
 * member.properties                format version, cluster ID and UUID, current member ID
 * lock, origin                     the process's lock; see CopyMarker
 * member-ID/raft/                  Ratis's log segments, term and vote
 * member-ID/acknowledged           the term and index that tell a torn write from corruption
 * member-ID/retired                if present, why this ID must never vote again
 * member-ID/snapshots/TERM_INDEX/  the last two RocksDB checkpoints, with manifests
 * working-store/                   the live database, linked from a snapshot at each start
 * </pre>
 */
public final class MemberDirectory implements AutoCloseable {
  static final String IDENTITY_FILE_NAME = "member.properties";

  static final String LOCK_FILE_NAME = "lock";
  private static final int RAISING_FEATURE_LEVEL = 6;
  private static final String INCARNATION_PREFIX = "member-";
  private static final Logger LOG = LoggerFactory.getLogger(MemberDirectory.class);

  /** Ratis ignores the votes of members with empty logs, so every member starts at a snapshot. */
  private static final LogPosition INITIAL_POSITION = new LogPosition(1, 1);

  private final Path root;
  private final FileChannel lockChannel;
  private final CopyMarker copyMarker;
  private final RocksDbStore store;
  private volatile @Nullable MemberIdentity storedIdentity;
  private volatile int formatVersion = MemberIdentity.FORMAT_VERSION;

  private MemberDirectory(
      Path root, FileChannel lockChannel, CopyMarker copyMarker, RocksDbStore store) {
    this.copyMarker = copyMarker;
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
      // The marker records the change time of this file.
      lockChannel.force(true);
      CopyMarker copyMarker = new CopyMarker(root.resolve("origin"), root.resolve(LOCK_FILE_NAME));
      long cacheBytes = settings.get(GroupSettings.CACHE_SIZE);
      return new MemberDirectory(
          root,
          lockChannel,
          copyMarker,
          RocksDbStore.createEmpty(root.resolve("working-store"), cacheBytes));
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  public Path getRoot() {
    return root;
  }

  public CopyMarker getCopyMarker() {
    return copyMarker;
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
        DurableFiles.exists(getIdentityFile()) ? MemberIdentity.read(getIdentityFile()) : null;
    if (storedIdentity != null) {
      formatVersion = Math.max(formatVersion, storedIdentity.formatVersion());
    } else {
      // An interrupted format leaves an incarnation too, but one without a log.
      for (Path incarnation : listIncarnations(root)) {
        if (DurableFiles.exists(new IncarnationFiles(incarnation).getRaftDirectory())) {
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

  public synchronized void writeIdentity(MemberIdentity identity) throws IOException {
    identity.write(getIdentityFile(), formatVersion);
    storedIdentity = identity;
  }

  /** Returns an empty string while it is unknown. Thread-safe. */
  public String getClusterUuid() {
    MemberIdentity identity = storedIdentity;
    return identity == null ? "" : identity.clusterUuid();
  }

  public synchronized void recordClusterUuid(String clusterUuid) throws IOException {
    if (!clusterUuid.isEmpty()) {
      writeIdentity(requireNonNull(storedIdentity).withClusterUuid(clusterUuid));
    }
  }

  /**
   * Raises the format version if earlier releases cannot apply the committed level. Thread-safe.
   */
  public void recordFeatureLevel(int level) throws IOException {
    if (level >= RAISING_FEATURE_LEVEL && formatVersion < MemberIdentity.RAISED_FORMAT_VERSION) {
      synchronized (this) {
        formatVersion = MemberIdentity.RAISED_FORMAT_VERSION;
        writeIdentity(requireNonNull(storedIdentity));
      }
    }
  }

  /** Atomically switches to a new member ID with an empty state. */
  public MemberIdentity createEmptyIncarnation(String clusterId, long foundingIndex)
      throws IOException {
    Path temporaryDirectory = root.resolve("empty-store.tmp");
    try (RocksDbStore emptyStore = RocksDbStore.createEmpty(temporaryDirectory, 0)) {
      return createIncarnation(
          MemberIdentity.create(clusterId, getClusterUuid(), MemberIdentity.Origin.JOINER)
              .withFoundingIndex(foundingIndex),
          emptyStore);
    } finally {
      DurableFiles.deleteTree(temporaryDirectory);
    }
  }

  /** Atomically switches to a new member ID whose first snapshot is {@code initialState}. */
  MemberIdentity createIncarnation(MemberIdentity identity, RocksDbStore initialState)
      throws IOException {
    DurableFiles.createPrivateDirectory(getFiles(identity).root());
    long index = Math.max(INITIAL_POSITION.index(), initialState.getAppliedIndex());
    SnapshotStore.create(getFiles(identity).getSnapshotRoot())
        .createSnapshot(
            initialState, new LogPosition(INITIAL_POSITION.term(), index), ByteString.EMPTY);
    writeIdentity(identity);
    return identity;
  }

  /** Durably records that the member ID must never vote again, although its files verify. */
  public void retireIncarnation(MemberIdentity identity, String reason) throws IOException {
    DurableFiles.replaceFile(getFiles(identity).getRetirementMarker(), reason.getBytes(UTF_8));
  }

  /**
   * Returns to the previous member ID if its files verify and the current one has received nothing,
   * so that no configuration can name it. Otherwise returns {@code current}.
   */
  public MemberIdentity resumePredecessor(MemberIdentity current) throws IOException {
    if (current.origin() != MemberIdentity.Origin.JOINER || listIncarnations(root).size() == 1) {
      return current;
    }
    try {
      if (!getFiles(current).readConfigurations(openSnapshots(current).getLatest()).isEmpty()) {
        return current;
      }
    } catch (CorruptStateException e) {
      return current;
    }
    MemberIdentity predecessor = findPredecessor(root, current, /* includeRetired= */ false);
    if (predecessor == null) {
      return current;
    }
    LOG.info("Returning to memberId={}, whose log is intact", predecessor.memberId());
    writeIdentity(predecessor);
    DurableFiles.deleteTree(getFiles(current).root());
    return predecessor;
  }

  /** Returns the most recent former voter in {@code root} whose log verifies, or null. */
  static @Nullable MemberIdentity findPredecessor(
      Path root, MemberIdentity current, boolean includeRetired) throws IOException {
    NavigableMap<Long, MemberIdentity> identitiesByIndex = new TreeMap<>();
    for (Path incarnation : listIncarnations(root)) {
      String memberId = incarnation.getFileName().toString().substring(INCARNATION_PREFIX.length());
      IncarnationFiles files = new IncarnationFiles(incarnation);
      if (memberId.equals(current.memberId()) || (!includeRetired && files.isRetired())) {
        continue;
      }
      try {
        Snapshot snapshot = files.readLatestSnapshot();
        if (files.wasPromoted(snapshot, memberId)) {
          identitiesByIndex.put(
              files.readLog(snapshot.getPosition()).getLastIndex(),
              current.toPredecessor(memberId));
        }
      } catch (CorruptStateException e) {
        LOG.info("The earlier memberId={} is damaged: {}", memberId, e.getMessage());
      }
    }
    return identitiesByIndex.isEmpty() ? null : identitiesByIndex.lastEntry().getValue();
  }

  /** Returns a log index that an earlier member ID has reached, or 0 if none holds any state. */
  public long findPredecessorIndex(MemberIdentity current) throws IOException {
    long index = 0;
    for (Path entry : listIncarnations(root)) {
      if (!entry.equals(getFiles(current).root())) {
        index = Math.max(index, new IncarnationFiles(entry).findHighestNamedIndex());
      }
    }
    return index > INITIAL_POSITION.index() ? index : 0;
  }

  public void deleteOtherIncarnations(MemberIdentity identity) throws IOException {
    for (Path entry : listIncarnations(root)) {
      if (!entry.equals(getFiles(identity).root())) {
        DurableFiles.deleteTree(entry);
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

  private static List<Path> listIncarnations(Path root) throws IOException {
    return DurableFiles.listDirectory(root).stream()
        .filter(
            entry -> entry.getFileName().toString().matches(INCARNATION_PREFIX + "[0-9a-f]{16}"))
        .toList();
  }
}
