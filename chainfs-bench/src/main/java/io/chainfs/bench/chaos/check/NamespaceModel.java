package io.chainfs.bench.chaos.check;

import static java.util.Objects.requireNonNull;

import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.protocol.message.ErrorCode;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sequential specification of one directory tree. Immutable. The root's path is empty. */
record NamespaceModel(Map<String, NamespaceEntry> entriesByPath) {
  static final NamespaceModel EMPTY = new NamespaceModel(Map.of("", new NamespaceEntry(true, 0)));

  /** What a call returns. */
  record Result(Map<String, NamespaceEntry> entries, @Nullable ErrorCode error) {}

  /** The state after a call, and the call's result. */
  record Transition(NamespaceModel state, Result result) {}

  Transition applyCall(NamespaceCall call) {
    String path = call.path();
    NamespaceEntry entry = entriesByPath.get(path);
    if (entry == null) {
      return switch (call.operation()) {
        case CREATE_FILE -> createFile(path, call.mode());
        case CREATE_DIRECTORIES -> createDirectories(path, call.mode());
        default -> refuseCall(ErrorCode.FILE_NOT_FOUND);
      };
    }
    return switch (call.operation()) {
      case CREATE_FILE -> refuseCall(ErrorCode.FILE_ALREADY_EXISTS);
      case CREATE_DIRECTORIES ->
          entry.directory() ? returnEntries(Map.of()) : refuseCall(ErrorCode.FILE_ALREADY_EXISTS);
      case RENAME -> renameSubtree(path, call.destination());
      case DELETE ->
          listChildren(path).isEmpty()
              ? deleteSubtree(path)
              : refuseCall(ErrorCode.DIRECTORY_NOT_EMPTY);
      case DELETE_RECURSIVELY -> deleteSubtree(path);
      case SET_MODE ->
          updateEntries(
              entries -> entries.put(path, new NamespaceEntry(entry.directory(), call.mode())));
      case GET_STATUS -> returnEntries(Map.of(path, entry));
      case LIST_DIRECTORY ->
          entry.directory()
              ? returnEntries(listChildren(path))
              : refuseCall(ErrorCode.NOT_A_DIRECTORY);
    };
  }

  private Transition createFile(String path, int mode) {
    ErrorCode error = findParentError(path);
    return error != null
        ? refuseCall(error)
        : updateEntries(entries -> entries.put(path, new NamespaceEntry(false, mode)));
  }

  private Transition createDirectories(String path, int mode) {
    if (findParentError(path) == ErrorCode.NOT_A_DIRECTORY) {
      return refuseCall(ErrorCode.NOT_A_DIRECTORY);
    }
    return updateEntries(
        entries -> {
          for (String missing = path; !entries.containsKey(missing); missing = getParent(missing)) {
            entries.put(missing, new NamespaceEntry(true, mode));
          }
        });
  }

  private Transition renameSubtree(String source, String destination) {
    if (isInSubtree(destination, source)) {
      return destination.equals(source)
          ? returnEntries(Map.of())
          : refuseCall(
              isDirectory(source) ? ErrorCode.INVALID_ARGUMENT : ErrorCode.NOT_A_DIRECTORY);
    }
    ErrorCode error =
        entriesByPath.containsKey(destination)
            ? ErrorCode.FILE_ALREADY_EXISTS
            : findParentError(destination);
    if (error != null) {
      return refuseCall(error);
    }
    return updateEntries(
        entries ->
            entriesByPath.keySet().stream()
                .filter(path -> isInSubtree(path, source))
                .forEach(
                    path ->
                        entries.put(
                            destination + path.substring(source.length()), entries.remove(path))));
  }

  private Transition deleteSubtree(String root) {
    return updateEntries(entries -> entries.keySet().removeIf(path -> isInSubtree(path, root)));
  }

  private Map<String, NamespaceEntry> listChildren(String directory) {
    Map<String, NamespaceEntry> children = new TreeMap<>(entriesByPath);
    children.keySet().removeIf(path -> path.isEmpty() || !getParent(path).equals(directory));
    return children;
  }

  private @Nullable ErrorCode findParentError(String path) {
    String ancestor = getParent(path);
    while (!entriesByPath.containsKey(ancestor)) {
      ancestor = getParent(ancestor);
    }
    if (!isDirectory(ancestor)) {
      return ErrorCode.NOT_A_DIRECTORY;
    }
    return ancestor.equals(getParent(path)) ? null : ErrorCode.FILE_NOT_FOUND;
  }

  private boolean isDirectory(String existingPath) {
    return requireNonNull(entriesByPath.get(existingPath)).directory();
  }

  private Transition updateEntries(Consumer<Map<String, NamespaceEntry>> update) {
    Map<String, NamespaceEntry> entries = new TreeMap<>(entriesByPath);
    update.accept(entries);
    return new NamespaceModel(entries).returnEntries(Map.of());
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
