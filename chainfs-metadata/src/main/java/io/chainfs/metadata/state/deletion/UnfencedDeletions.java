package io.chainfs.metadata.state.deletion;

import static java.util.Objects.requireNonNull;

import io.chainfs.metadata.message.UnfencedDeletion;
import io.chainfs.metadata.state.namespace.FilePath;
import io.chainfs.metadata.state.namespace.Namespace;
import io.chainfs.metadata.state.namespace.ResolvedPath;
import io.chainfs.metadata.state.store.Counters;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletions of open files whose writers may still get acks, indexed by path. */
public final class UnfencedDeletions {
  /** The {@code fileId} of a deletion that stands for all that were never stored. */
  public static final long ALL_FILES = 0;

  /** The {@code fileId} of a restore. No other deletion has the root's ID. */
  public static final long DISCARDED_HISTORY = Namespace.ROOT_ID;

  /** Matches no path, and stands for any. */
  private static final String UNKNOWN_PATH = "";

  private static final int MAX_PATH_COUNT = 64;

  private final RecordStore records;
  private final Counters counters;
  private final Map<Long, UnfencedDeletion> deletions = new HashMap<>();
  private final NavigableMap<String, Set<Long>> idsByPath = new TreeMap<>();
  private @Nullable Consumer<UnfencedDeletion> leader;

  public UnfencedDeletions(RecordStore records, Counters counters) {
    this.records = records;
    this.counters = counters;
    records.loadTable(Table.UNFENCED_DELETIONS).forEach(this::indexDeletion);
  }

  /** Passes all present and future deletions to {@code leader}, the latter during an entry. */
  public void attachLeader(Consumer<UnfencedDeletion> leader) {
    this.leader = leader;
    new TreeMap<>(deletions).values().forEach(leader);
  }

  public void detachLeader() {
    leader = null;
  }

  public boolean isEmpty() {
    return deletions.isEmpty();
  }

  public void addDeletion(long fileId, FilePath path) {
    addDeletion(fileId, encodePath(path));
  }

  /** A restore discards blocks of any file, and files below any directory. */
  public void addRestore() {
    addDeletion(DISCARDED_HISTORY, "/");
  }

  public void addUnknownDeletions() {
    addDeletion(ALL_FILES, UNKNOWN_PATH);
  }

  private void addDeletion(long fileId, String path) {
    if (!counters.getFeatureLevel().storesUnfencedDeletions()) {
      return;
    }
    UnfencedDeletion deletion =
        UnfencedDeletion.newBuilder()
            .setDeletionId(counters.issueStamp())
            .setFileId(fileId)
            .addPaths(path)
            .build();
    storeDeletion(deletion);
    if (leader != null) {
      leader.accept(deletion);
    }
  }

  /** A deletion below a moved directory is found under both names. */
  public void recordMove(FilePath source, FilePath destination) {
    if (isEmpty()) {
      return;
    }
    String prefix = encodePath(source);
    for (String path : List.copyOf(getDescendants(prefix).keySet())) {
      String movedPath = encodePath(destination) + path.substring(prefix.length());
      for (long id : List.copyOf(requireNonNull(idsByPath.get(path)))) {
        UnfencedDeletion deletion = requireNonNull(deletions.get(id));
        String added = deletion.getPathsCount() < MAX_PATH_COUNT ? movedPath : UNKNOWN_PATH;
        if (!deletion.getPathsList().contains(added)) {
          storeDeletion(deletion.toBuilder().addPaths(added).build());
        }
      }
    }
  }

  /** Lets a later leader find the writers that a rename takes out of a restored directory. */
  public void recordMovedInode(ResolvedPath source) {
    if (isEmpty() || !counters.getFeatureLevel().recordsMovedInodes()) {
      return;
    }
    long movedId = source.getLastEntry().getFileId();
    for (UnfencedDeletion deletion : new TreeMap<>(deletions).values()) {
      List<Long> inodeIds = listInodeIds(deletion);
      if (deletion.getFileId() != DISCARDED_HISTORY
          && !inodeIds.contains(movedId)
          && source.entries().stream().anyMatch(entry -> inodeIds.contains(entry.getFileId()))) {
        storeDeletion(deletion.toBuilder().addMovedFileIds(movedId).build());
      }
    }
  }

  /** Lists the inodes at or below which the deletion's writers are. */
  public static List<Long> listInodeIds(UnfencedDeletion deletion) {
    return Stream.concat(Stream.of(deletion.getFileId()), deletion.getMovedFileIdsList().stream())
        .toList();
  }

  public void removeDeletion(long deletionId) {
    UnfencedDeletion deletion = deletions.remove(deletionId);
    if (deletion == null) {
      return;
    }
    for (String path : deletion.getPathsList()) {
      idsByPath.computeIfPresent(
          path, (unused, ids) -> ids.remove(deletionId) && ids.isEmpty() ? null : ids);
    }
    records.delete(Table.UNFENCED_DELETIONS.createKey(deletionId));
  }

  /** Returns the IDs of the deletions at or above {@code path}. */
  private Set<Long> findEnclosingIds(FilePath path) {
    Set<Long> ids = new TreeSet<>();
    String text = encodePath(path);
    for (int end = text.indexOf('/'); end >= 0; end = text.indexOf('/', end + 1)) {
      ids.addAll(idsByPath.getOrDefault(text.substring(0, end + 1), Set.of()));
    }
    return ids;
  }

  /**
   * Returns the IDs of the deletions at, above or up to {@code maxDepth} levels below {@code path}.
   */
  public Set<Long> findOverlappingIds(FilePath path, int maxDepth) {
    Set<Long> ids = findEnclosingIds(path);
    String prefix = encodePath(path);
    getDescendants(prefix)
        .forEach(
            (descendant, descendantIds) -> {
              if (descendant
                      .chars()
                      .skip(prefix.length())
                      .filter(character -> character == '/')
                      .count()
                  <= maxDepth) {
                ids.addAll(descendantIds);
              }
            });
    return ids;
  }

  public Set<Long> getIds() {
    return Collections.unmodifiableSet(deletions.keySet());
  }

  public Collection<Long> getIdsWithUnknownPath() {
    return Collections.unmodifiableSet(idsByPath.getOrDefault(UNKNOWN_PATH, Set.of()));
  }

  boolean containsFile(long fileId) {
    return deletions.values().stream()
        .anyMatch(deletion -> deletion.getFileId() == fileId || deletion.getFileId() == ALL_FILES);
  }

  private NavigableMap<String, Set<Long>> getDescendants(String path) {
    String end = path.substring(0, path.length() - 1) + (char) ('/' + 1);
    return idsByPath.subMap(path, /* fromInclusive= */ false, end, /* toInclusive= */ false);
  }

  private void storeDeletion(UnfencedDeletion deletion) {
    indexDeletion(deletion);
    long id = deletion.getDeletionId();
    records.put(Table.UNFENCED_DELETIONS, Table.UNFENCED_DELETIONS.createKey(id), deletion);
  }

  private void indexDeletion(UnfencedDeletion deletion) {
    deletions.put(deletion.getDeletionId(), deletion);
    for (String path : deletion.getPathsList()) {
      idsByPath.computeIfAbsent(path, unused -> new TreeSet<>()).add(deletion.getDeletionId());
    }
  }

  /** Ends every component with a slash, so that an ancestor is a string prefix. */
  private static String encodePath(FilePath path) {
    return path.names().stream().map(name -> name + "/").collect(Collectors.joining("", "/", ""));
  }
}
