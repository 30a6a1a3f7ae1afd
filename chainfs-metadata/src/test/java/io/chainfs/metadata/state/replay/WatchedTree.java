package io.chainfs.metadata.state.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.metadata.message.Caller;
import io.chainfs.metadata.state.MetadataState;
import io.chainfs.metadata.state.store.FeatureLevel;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.EventType;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.NamespaceEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A consumer's copy of a tree: one listing, kept current only by a watch that reports appends. */
public final class WatchedTree {
  private static final long OPEN = -1;

  /** The length of an open file changes without an event, so it is {@link #OPEN}. */
  private record Entry(long fileId, boolean directory, long length) {}

  private final Caller caller;
  private final String rootPath;
  private NavigableMap<String, Entry> entries;
  private String lastCursor = "";

  /** By file ID, from the last listing. Such a file is {@link #OPEN}, but has an exact length. */
  private final Map<Long, Long> suspendedLengths = new HashMap<>();

  public WatchedTree(MetadataState state, Caller caller, String rootPath) {
    this.caller = caller;
    this.rootPath = rootPath;
    entries = listTree(state);
  }

  /** Asserts that each event is possible, and that together they lead to {@code state}. */
  public void verifyEvents(List<NamespaceEvent> events, MetadataState state) {
    NavigableMap<String, Entry> expected = listTree(state);
    Map<Long, Long> lastLengths = new HashMap<>();
    events.forEach(event -> lastLengths.put(event.getFileId(), event.getLength()));
    lastLengths.keySet().retainAll(suspendedLengths.keySet());
    assertThat(suspendedLengths.entrySet())
        .as("lengths of suspended files after events %s", events)
        .containsAll(lastLengths.entrySet());
    for (int index = 0; index < events.size(); index++) {
      NamespaceEvent event = events.get(index);
      assertThat(event.getCursor()).isGreaterThan(lastCursor);
      lastCursor = event.getCursor();
      if (applyEvent(event, FeatureLevel.of(state.getSummary()).protectsSuspendedFiles())) {
        if (index + 1 < events.size()) {
          // The content of the moved directory at that instant is unknown.
          entries = expected;
          return;
        }
        entries.putAll(selectSubtree(expected, event.getPath()));
      }
    }
    assertThat(entries).as("tree %s after events %s", rootPath, events).isEqualTo(expected);
  }

  /** Returns whether the event's directory needs a listing. */
  private boolean applyEvent(NamespaceEvent event, boolean defersCloses) {
    String path = event.getPath();
    boolean ancestor = rootPath.startsWith(path + "/");
    Entry previous = entries.get(path);
    if (!ancestor && event.getType() != EventType.EVENT_CREATE) {
      assertThat(previous).as("entry of %s", event).isNotNull();
      assertThat(previous.fileId()).as("file ID of %s", event).isEqualTo(event.getFileId());
    }
    switch (event.getType()) {
      case EVENT_CREATE -> {
        assertThat(previous).as("entry before %s", event).isNull();
        if (!ancestor) {
          boolean directory = event.getDirectory();
          entries.put(path, new Entry(event.getFileId(), directory, directory ? 0 : OPEN));
        }
        return event.getDirectory() && event.getMoved();
      }
      case EVENT_CLOSE, EVENT_TRUNCATE -> {
        boolean incomplete = defersCloses && event.getSuspended();
        assertThat(incomplete && event.getType() == EventType.EVENT_CLOSE)
            .as("%s", event)
            .isFalse();
        entries.put(
            path, new Entry(event.getFileId(), false, incomplete ? OPEN : event.getLength()));
      }
      case EVENT_APPEND -> {
        assertThat(previous.length()).as("length before %s", event).isIn(OPEN, event.getLength());
        entries.put(path, new Entry(event.getFileId(), false, OPEN));
      }
      case EVENT_DELETE -> entries.keySet().removeAll(selectSubtree(entries, path).keySet());
      case EVENT_RENAME -> {
        assertThat(entries).doesNotContainKey(event.getDestination());
        for (String source : selectSubtree(entries, path).keySet()) {
          entries.put(
              event.getDestination() + source.substring(path.length()), entries.remove(source));
        }
      }
      case EVENT_PERMISSIONS, UNRECOGNIZED -> throw new AssertionError(event);
    }
    return false;
  }

  private static Map<String, Entry> selectSubtree(NavigableMap<String, Entry> tree, String path) {
    Map<String, Entry> subtree = new TreeMap<>(tree.subMap(path + "/", path + "0"));
    subtree.putAll(tree.subMap(path, true, path, true));
    return subtree;
  }

  private NavigableMap<String, Entry> listTree(MetadataState state) {
    suspendedLengths.clear();
    NavigableMap<String, Entry> tree = new TreeMap<>();
    try {
      addSubtree(state, rootPath, state.getReader().getStatus(caller, rootPath), tree);
    } catch (ChainFsException e) {
      // The path is absent or out of the caller's reach.
    }
    return tree;
  }

  private void addSubtree(
      MetadataState state, String path, FileInfo file, Map<String, Entry> tree) {
    boolean leased = state.getOpenFiles().containsKey(file.getFileId());
    boolean appending =
        state.getOpenFiles().values().stream()
            .anyMatch(
                lease ->
                    lease.getStaging().getAppend()
                        && lease.getStaging().getDirectoryId() == file.getFileId());
    assertThat(file.getOpen()).as("open in the status of %s", path).isEqualTo(leased || appending);
    if (file.getSuspended()) {
      suspendedLengths.put(file.getFileId(), file.getSealedLength());
    }
    boolean defersCloses = FeatureLevel.of(state.getSummary()).protectsSuspendedFiles();
    boolean open = leased || (defersCloses && (appending || file.getSuspended()));
    tree.put(
        path,
        new Entry(file.getFileId(), file.getDirectory(), open ? OPEN : file.getSealedLength()));
    if (!file.getDirectory()) {
      return;
    }
    try {
      ListDirectoryRequest request = ListDirectoryRequest.newBuilder().setPath(path).build();
      for (FileInfo child : state.getReader().listDirectory(caller, request).getEntriesList()) {
        addSubtree(state, (path.equals("/") ? "/" : path + "/") + child.getPath(), child, tree);
      }
    } catch (ChainFsException e) {
      // The caller may not list this directory.
    }
  }
}
