package io.chainfs.bench.chaos.history;

import io.chainfs.protocol.message.ErrorCode;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** The calls whose linearizability is checked. */
public enum NamespaceOperation {
  CREATE_FILE,
  CREATE_DIRECTORIES,
  RENAME,
  DELETE,
  DELETE_RECURSIVELY,
  SET_MODE,
  GET_STATUS,
  LIST_DIRECTORY,
  /** Renames a closed file with content into the tree. */
  PUT_FILE,
  READ_FILE,
  TRUNCATE,
  CONCAT,
  MOVE_TO_TRASH,
  RESTORE_FROM_TRASH,
  PURGE_TRASH,
  SET_QUOTA,
  GET_USAGE;

  /** A mix in which files may be open, and are empty. */
  public static final List<NamespaceOperation> TREE_OPERATIONS =
      List.copyOf(EnumSet.range(CREATE_FILE, LIST_DIRECTORY));

  /** A weighted mix in which all files are closed, so that edits have predictable results. */
  public static final List<NamespaceOperation> CONTENT_OPERATIONS =
      Stream.of(
              EnumSet.range(PUT_FILE, GET_USAGE),
              EnumSet.range(PUT_FILE, CONCAT),
              List.of(PUT_FILE, PUT_FILE, READ_FILE, CONCAT, CONCAT, RESTORE_FROM_TRASH),
              List.of(CREATE_DIRECTORIES, RENAME, DELETE_RECURSIVELY, LIST_DIRECTORY))
          .flatMap(Collection::stream)
          .toList();

  /** Returns whether {@code code} is a result. After any other error, the outcome is unknown. */
  public static boolean isRefusal(ErrorCode code) {
    return switch (code) {
      case FILE_NOT_FOUND,
          FILE_ALREADY_EXISTS,
          NOT_A_DIRECTORY,
          IS_A_DIRECTORY,
          QUOTA_EXCEEDED,
          FILE_TRUNCATED,
          DIRECTORY_NOT_EMPTY,
          INVALID_ARGUMENT ->
          true;
      default -> false;
    };
  }

  public boolean removesContent() {
    return this == TRUNCATE
        || this == CONCAT
        || this == MOVE_TO_TRASH
        || this == DELETE_RECURSIVELY;
  }
}
