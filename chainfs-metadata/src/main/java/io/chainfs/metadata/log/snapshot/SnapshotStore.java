package io.chainfs.metadata.log.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.RocksDbStore;
import io.chainfs.metadata.log.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The durable snapshots of a member, in directories named {@code term_index}. Thread-safe. */
public final class SnapshotStore {
  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d+)_(\\d+)");

  private final Path root;
  private volatile @Nullable Snapshot latest;

  private SnapshotStore(Path root) {
    this.root = root;
  }

  public static SnapshotStore create(Path root) throws IOException {
    DurableFiles.createDirectories(root);
    return new SnapshotStore(root);
  }

  /** Reads the manifest of the latest snapshot, and deletes incomplete snapshots. */
  public static SnapshotStore open(Path root) throws IOException {
    SnapshotStore store = new SnapshotStore(root);
    store.latest = Snapshot.read(getDirectory(root, findLatestPosition(root)));
    // The process may have been killed between the rename and its sync.
    DurableFiles.sync(root);
    for (Path entry : DurableFiles.listDirectory(root)) {
      if (!NAME_PATTERN.matcher(entry.getFileName().toString()).matches()) {
        DurableFiles.deleteTree(entry);
      }
    }
    return store;
  }

  public static LogPosition findLatestPosition(Path root) throws IOException {
    List<LogPosition> positions = listPositions(root);
    if (positions.isEmpty()) {
      throw new CorruptStateException(root + " contains no snapshot");
    }
    return positions.get(positions.size() - 1);
  }

  public static Path getDirectory(Path root, LogPosition position) {
    return root.resolve(position.term() + "_" + position.index());
  }

  public Snapshot getLatest() {
    return requireNonNull(latest);
  }

  /** The entries up to {@code position} must have been applied to {@code store}. */
  public void createSnapshot(RocksDbStore store, LogPosition position, ByteString configuration)
      throws IOException {
    Path directory = root.resolve("checkpoint");
    publish(
        new Snapshot(
            directory,
            Snapshot.createManifest(position, configuration, store.createCheckpoint(directory))));
  }

  /** Durably makes a snapshot in a temporary directory the latest, unless a newer one exists. */
  public synchronized void publish(Snapshot snapshot) throws IOException {
    if (latest != null && snapshot.getIndex() <= getLatest().getIndex()) {
      DurableFiles.deleteTree(snapshot.directory());
      return;
    }
    snapshot.writeManifest();
    Path directory = getDirectory(root, snapshot.getPosition());
    DurableFiles.publish(snapshot.directory(), directory);
    latest = new Snapshot(directory, snapshot.manifest());
  }

  /**
   * Deletes all snapshots but the last two and those at {@code retainedIndexes}, and returns the
   * index of the older of the last two.
   */
  public synchronized long deleteOldSnapshots(Collection<Long> retainedIndexes) throws IOException {
    List<LogPosition> positions = listPositions(root);
    int oldCount = Math.max(0, positions.size() - 2);
    for (LogPosition position : positions.subList(0, oldCount)) {
      if (!retainedIndexes.contains(position.index())) {
        DurableFiles.deleteTree(getDirectory(root, position));
      }
    }
    return positions.get(oldCount).index();
  }

  Path getIncomingDirectory() {
    return root.resolve("incoming");
  }

  /** Oldest first. */
  public static List<LogPosition> listPositions(Path root) throws IOException {
    return DurableFiles.listDirectory(root).stream()
        .map(entry -> NAME_PATTERN.matcher(entry.getFileName().toString()))
        .filter(Matcher::matches)
        .map(name -> new LogPosition(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.comparingLong(LogPosition::index))
        .toList();
  }
}
