package io.chainfs.simulation.history;

import io.chainfs.protocol.message.ErrorCode;
import java.util.SortedMap;

/**
 * An operation on a directory of empty subdirectories, with its sequential specification. A
 * subdirectory's mode serves as its value.
 */
public record NamespaceOperation(Kind kind, String name, String otherName, int mode) {
  public static final String SUCCESS = "OK";

  /** The calls that the workload makes. */
  public enum Kind {
    CREATE_DIRECTORY,
    RENAME,
    DELETE,
    SET_MODE,
    GET_STATUS,
    LIST
  }

  /** Applies this operation to {@code modesByName} and returns the expected result. */
  public String applyTo(SortedMap<String, Integer> modesByName) {
    if (kind != Kind.CREATE_DIRECTORY && kind != Kind.LIST && !modesByName.containsKey(name)) {
      return ErrorCode.FILE_NOT_FOUND.name();
    }
    if (kind == Kind.RENAME && modesByName.containsKey(otherName)) {
      return ErrorCode.FILE_ALREADY_EXISTS.name();
    }
    switch (kind) {
      case CREATE_DIRECTORY -> modesByName.putIfAbsent(name, mode);
      case RENAME -> modesByName.put(otherName, modesByName.remove(name));
      case DELETE -> modesByName.remove(name);
      case SET_MODE -> modesByName.put(name, mode);
      case GET_STATUS -> {
        return modesByName.get(name).toString();
      }
      case LIST -> {
        return modesByName.toString();
      }
    }
    return SUCCESS;
  }
}
