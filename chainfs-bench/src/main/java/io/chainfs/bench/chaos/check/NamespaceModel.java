package io.chainfs.bench.chaos.check;

import static java.util.Objects.requireNonNull;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.client.Quota;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of one directory tree. Immutable. The root's path is empty.
 *
 * @param trash the deleted subtrees, newest first
 */
record NamespaceModel(Map<String, Inode> inodes, List<TrashEntry> trash) {
  static final NamespaceModel EMPTY =
      new NamespaceModel(Map.of("", Inode.createDirectory(0)), List.of());

  /**
   * A file or directory.
   *
   * @param quotaId the ID of the call that first set a quota, if there is one
   */
  record Inode(boolean directory, int mode, String content, Quota quota, long quotaId) {
    static Inode createDirectory(int mode) {
      return new Inode(true, mode, "", Quota.UNLIMITED, 0);
    }

    Inode withContent(String newContent) {
      return new Inode(directory, mode, newContent, quota, quotaId);
    }

    Inode withQuota(NamespaceCall call) {
      return new Inode(
          directory, mode, content, call.generateQuota(), hasQuota() ? quotaId : call.callId());
    }

    boolean hasQuota() {
      return !quota.equals(Quota.UNLIMITED);
    }

    NamespaceEntry getAttributes() {
      return new NamespaceEntry(directory, mode);
    }
  }

  /** A deleted subtree, whose first key is its root, and the quotas that it counts toward. */
  record TrashEntry(NavigableMap<String, Inode> subtree, List<Long> quotaIds) {
    String getRoot() {
      return subtree.firstKey();
    }
  }

  /** What a call returns. */
  record Result(Map<String, NamespaceEntry> entries, @Nullable ErrorCode error) {}

  /** The state after a call, and the call's result. */
  record Transition(NamespaceModel state, Result result) {}

  Transition applyCall(NamespaceCall call) {
    String path = call.path();
    Inode inode = inodes.get(path);
    if (inode == null) {
      return switch (call.operation()) {
        case CREATE_FILE -> createFile(path, call.mode(), "");
        case PUT_FILE -> createFile(path, call.mode(), call.generateContent());
        case CREATE_DIRECTORIES ->
            addSubtree(path, Map.of(path, Inode.createDirectory(call.mode())), call.mode(), trash);
        case RESTORE_FROM_TRASH -> restoreSubtree(path, call.mode());
        case PURGE_TRASH -> purgeTrash(path);
        case CONCAT -> concatFiles(call.destination(), path);
        default -> refuseCall(ErrorCode.FILE_NOT_FOUND);
      };
    }
    return switch (call.operation()) {
      case CREATE_FILE, PUT_FILE -> refuseCall(ErrorCode.FILE_ALREADY_EXISTS);
      case CREATE_DIRECTORIES ->
          inode.directory() ? returnEntries(Map.of()) : refuseCall(ErrorCode.FILE_ALREADY_EXISTS);
      case RENAME -> renameSubtree(path, call.destination());
      case DELETE ->
          listChildren(path).isEmpty()
              ? deleteSubtree(path, trash)
              : refuseCall(ErrorCode.DIRECTORY_NOT_EMPTY);
      case DELETE_RECURSIVELY -> deleteSubtree(path, trash);
      case SET_MODE ->
          putInode(
              path,
              new Inode(
                  inode.directory(), call.mode(), inode.content(), inode.quota(), inode.quotaId()));
      case SET_QUOTA ->
          inode.directory()
              ? putInode(path, inode.withQuota(call))
              : refuseCall(ErrorCode.NOT_A_DIRECTORY);
      case GET_STATUS -> returnEntries(Map.of(path, inode.getAttributes()));
      case GET_USAGE ->
          returnEntries(
              Map.of(path, NamespaceEntry.ofUsage(sumLengths(path), getSubtree(path).size())));
      case LIST_DIRECTORY ->
          inode.directory()
              ? returnEntries(listChildren(path))
              : refuseCall(ErrorCode.NOT_A_DIRECTORY);
      case READ_FILE ->
          inode.directory()
              ? refuseCall(ErrorCode.IS_A_DIRECTORY)
              : returnEntries(Map.of(path, NamespaceEntry.ofContent(inode.content())));
      case TRUNCATE -> truncateFile(path, inode, call.size());
      case CONCAT -> concatFiles(call.destination(), path);
      case MOVE_TO_TRASH ->
          deleteSubtree(
              path, Stream.concat(Stream.of(createTrashEntry(path)), trash.stream()).toList());
      case RESTORE_FROM_TRASH -> restoreSubtree(path, call.mode());
      case PURGE_TRASH -> purgeTrash(path);
    };
  }

  private Transition createFile(String path, int mode, String content) {
    ErrorCode error = findParentError(path);
    return error != null
        ? refuseCall(error)
        : putInode(path, new Inode(false, mode, content, Quota.UNLIMITED, 0));
  }

  private Transition truncateFile(String path, Inode file, int length) {
    if (file.directory()) {
      return refuseCall(ErrorCode.IS_A_DIRECTORY);
    }
    return length > file.content().length()
        ? refuseCall(ErrorCode.INVALID_ARGUMENT)
        : putInode(path, file.withContent(file.content().substring(0, length)));
  }

  private Transition concatFiles(String target, String source) {
    for (String path : List.of(target, source)) {
      if (!inodes.containsKey(path)) {
        return refuseCall(ErrorCode.FILE_NOT_FOUND);
      }
      if (getInode(path).directory()) {
        return refuseCall(ErrorCode.IS_A_DIRECTORY);
      }
    }
    if (target.equals(source)) {
      return refuseCall(ErrorCode.INVALID_ARGUMENT);
    }
    Inode file = getInode(target);
    return updateInodes(
        trash,
        updated -> {
          updated.remove(source);
          updated.put(target, file.withContent(file.content() + getInode(source).content()));
        });
  }

  private Transition addSubtree(
      String root, Map<String, Inode> subtree, int parentMode, List<TrashEntry> newTrash) {
    if (findParentError(root) == ErrorCode.NOT_A_DIRECTORY) {
      return refuseCall(ErrorCode.NOT_A_DIRECTORY);
    }
    return updateInodes(
        newTrash,
        updated -> {
          updated.putAll(subtree);
          for (String path = getParent(root); !updated.containsKey(path); path = getParent(path)) {
            updated.put(path, Inode.createDirectory(parentMode));
          }
        });
  }

  private Transition restoreSubtree(String root, int parentMode) {
    int index = trash.stream().map(TrashEntry::getRoot).toList().indexOf(root);
    // A later deletion of an ancestor may contain a newer version.
    if (index < 0
        || trash.subList(0, index).stream().anyMatch(later -> later.subtree().containsKey(root))) {
      return refuseCall(ErrorCode.FILE_NOT_FOUND);
    }
    if (inodes.containsKey(root)) {
      return refuseCall(ErrorCode.FILE_ALREADY_EXISTS);
    }
    List<TrashEntry> newTrash = new ArrayList<>(trash);
    return addSubtree(root, newTrash.remove(index).subtree(), parentMode, newTrash);
  }

  private Transition purgeTrash(String root) {
    return updateInodes(
        trash.stream().filter(entry -> !isInSubtree(entry.getRoot(), root)).toList(),
        updated -> {});
  }

  private Transition renameSubtree(String source, String destination) {
    if (isInSubtree(destination, source)) {
      return destination.equals(source)
          ? returnEntries(Map.of())
          : refuseCall(
              getInode(source).directory()
                  ? ErrorCode.INVALID_ARGUMENT
                  : ErrorCode.NOT_A_DIRECTORY);
    }
    ErrorCode error =
        inodes.containsKey(destination)
            ? ErrorCode.FILE_ALREADY_EXISTS
            : findParentError(destination);
    if (error != null) {
      return refuseCall(error);
    }
    return updateInodes(
        trash,
        updated ->
            getSubtree(source)
                .keySet()
                .forEach(
                    path ->
                        updated.put(
                            destination + path.substring(source.length()), updated.remove(path))));
  }

  private Transition deleteSubtree(String root, List<TrashEntry> newTrash) {
    return updateInodes(
        newTrash, updated -> updated.keySet().removeIf(path -> isInSubtree(path, root)));
  }

  private Map<String, NamespaceEntry> listChildren(String directory) {
    Map<String, NamespaceEntry> children = new TreeMap<>();
    inodes.forEach((path, inode) -> children.put(path, inode.getAttributes()));
    children.keySet().removeIf(path -> path.isEmpty() || !getParent(path).equals(directory));
    return children;
  }

  private NavigableMap<String, Inode> getSubtree(String root) {
    NavigableMap<String, Inode> subtree = new TreeMap<>(inodes);
    subtree.keySet().removeIf(path -> !isInSubtree(path, root));
    return subtree;
  }

  private TrashEntry createTrashEntry(String root) {
    return new TrashEntry(
        getSubtree(root),
        inodes.keySet().stream()
            .filter(path -> root.startsWith(path + "/") && getInode(path).hasQuota())
            .map(path -> getInode(path).quotaId())
            .toList());
  }

  private long sumLengths(String root) {
    return sumLengths(getSubtree(root));
  }

  private static long sumLengths(Map<String, Inode> subtree) {
    return subtree.values().stream().mapToLong(inode -> inode.content().length()).sum();
  }

  private long sumChargedBytes(String root, long quotaId) {
    return sumLengths(root)
        + trash.stream()
            .filter(entry -> entry.quotaIds().contains(quotaId))
            .mapToLong(entry -> sumLengths(entry.subtree()))
            .sum();
  }

  private @Nullable ErrorCode findParentError(String path) {
    String ancestor = getParent(path);
    while (!inodes.containsKey(ancestor)) {
      ancestor = getParent(ancestor);
    }
    if (!getInode(ancestor).directory()) {
      return ErrorCode.NOT_A_DIRECTORY;
    }
    return ancestor.equals(getParent(path)) ? null : ErrorCode.FILE_NOT_FOUND;
  }

  private Inode getInode(String existingPath) {
    return requireNonNull(inodes.get(existingPath));
  }

  private Transition putInode(String path, Inode inode) {
    return updateInodes(trash, updated -> updated.put(path, inode));
  }

  /** Refuses an update that makes an existing directory grow beyond its quota. */
  private Transition updateInodes(List<TrashEntry> newTrash, Consumer<Map<String, Inode>> update) {
    Map<String, Inode> updated = new TreeMap<>(inodes);
    update.accept(updated);
    NamespaceModel next = new NamespaceModel(updated, newTrash);
    for (String path : inodes.keySet()) {
      Quota quota = getInode(path).quota();
      long quotaId = getInode(path).quotaId();
      if ((quota.maxBytes() != null
              && next.sumChargedBytes(path, quotaId)
                  > Math.max(sumChargedBytes(path, quotaId), quota.maxBytes()))
          || (quota.maxEntries() != null
              && next.getSubtree(path).size()
                  > Math.max(getSubtree(path).size(), quota.maxEntries() + 1))) {
        return refuseCall(ErrorCode.QUOTA_EXCEEDED);
      }
    }
    return next.returnEntries(Map.of());
  }

  private Transition returnEntries(Map<String, NamespaceEntry> entries) {
    return new Transition(this, new Result(entries, null));
  }

  private Transition refuseCall(ErrorCode error) {
    return new Transition(this, new Result(Map.of(), error));
  }

  private static boolean isInSubtree(String path, String root) {
    return path.equals(root) || path.startsWith(root + "/");
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
