package io.chainfs.metadata.log;

import io.chainfs.metadata.kv.CorruptStateException;
import io.chainfs.metadata.kv.DurableFiles;
import io.chainfs.metadata.kv.RocksDbStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.FileUtils;

/**
 * Durable RocksDB checkpoints in directories named {@code term_index}. A checkpoint includes every
 * entry up to its position, and possibly later committed ones. Thread-safe.
 */
final class SnapshotStore {
  private static final Pattern NAME_PATTERN = Pattern.compile("(\\d+)_(\\d+)");

  private final Path root;

  /** Oldest first. */
  private final Deque<SnapshotInfo> snapshots = new ConcurrentLinkedDeque<>();

  private SnapshotStore(Path root) {
    this.root = root;
  }

  static SnapshotStore create(Path root) throws IOException {
    DurableFiles.createDirectories(root);
    return new SnapshotStore(root);
  }

  /** Opens the latest snapshot and deletes older and incomplete ones. */
  static SnapshotStore open(Path root) throws IOException {
    List<Path> entries = DurableFiles.listDirectory(root);
    TermIndex latest =
        entries.stream()
            .map(entry -> NAME_PATTERN.matcher(entry.getFileName().toString()))
            .filter(Matcher::matches)
            .map(
                name ->
                    TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
            .max(Comparator.comparingLong(TermIndex::getIndex))
            .orElseThrow(() -> new CorruptStateException(root + " contains no snapshot"));
    // The process may have been killed between the rename and its sync.
    DurableFiles.sync(root);
    SnapshotStore store = new SnapshotStore(root);
    store.addSnapshot(latest);
    for (Path entry : entries) {
      if (!entry.equals(store.getDirectory(latest))) {
        FileUtils.deleteFully(entry);
      }
    }
    return store;
  }

  SnapshotInfo getLatest() {
    return snapshots.getLast();
  }

  Path getDirectory(TermIndex position) {
    return root.resolve(position.getTerm() + "_" + position.getIndex());
  }

  Path getIncomingDirectory() {
    return root.resolve("incoming");
  }

  /** The entries up to {@code position} must have been applied to {@code store}. */
  void createSnapshot(RocksDbStore store, TermIndex position) throws IOException {
    Path checkpointDirectory = root.resolve("checkpoint");
    store.createCheckpoint(checkpointDirectory);
    publish(checkpointDirectory, position);
  }

  /** Durably makes {@code directory} the latest snapshot, unless a newer one exists. */
  synchronized void publish(Path directory, TermIndex position) throws IOException {
    if (!snapshots.isEmpty() && position.getIndex() <= getLatest().getIndex()) {
      FileUtils.deleteFully(directory);
      return;
    }
    DurableFiles.publish(directory, getDirectory(position));
    addSnapshot(position);
  }

  /**
   * Deletes all snapshots but the last two and those at {@code retainedIndexes}, and returns the
   * index of the oldest remaining one.
   */
  synchronized long deleteOldSnapshots(List<Long> retainedIndexes) throws IOException {
    for (SnapshotInfo snapshot :
        List.copyOf(snapshots).subList(0, Math.max(0, snapshots.size() - 2))) {
      if (!retainedIndexes.contains(snapshot.getIndex())) {
        snapshots.remove(snapshot);
        FileUtils.deleteFully(getDirectory(snapshot.getTermIndex()));
      }
    }
    return snapshots.getFirst().getIndex();
  }

  private void addSnapshot(TermIndex position) throws IOException {
    List<FileInfo> files =
        DurableFiles.listDirectory(getDirectory(position)).stream()
            .map(file -> new FileInfo(file, null))
            .toList();
    snapshots.addLast(new FileListSnapshotInfo(files, position));
  }
}
