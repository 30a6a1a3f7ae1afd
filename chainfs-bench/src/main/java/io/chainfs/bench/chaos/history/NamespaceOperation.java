package io.chainfs.bench.chaos.history;

import io.chainfs.protocol.message.ErrorCode;

/** The calls whose linearizability is checked. */
public enum NamespaceOperation {
  CREATE_FILE,
  CREATE_DIRECTORIES,
  RENAME,
  DELETE,
  DELETE_RECURSIVELY,
  SET_MODE,
  GET_STATUS,
  LIST_DIRECTORY;

  /** Returns whether {@code code} is a result. After any other error, the outcome is unknown. */
  public static boolean isRefusal(ErrorCode code) {
    return switch (code) {
      case FILE_NOT_FOUND,
          FILE_ALREADY_EXISTS,
          NOT_A_DIRECTORY,
          DIRECTORY_NOT_EMPTY,
          INVALID_ARGUMENT ->
          true;
      default -> false;
    };
  }
}
