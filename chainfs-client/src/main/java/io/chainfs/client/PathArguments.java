package io.chainfs.client;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;

/** The checks of a path that the metadata service does not make. */
final class PathArguments {
  private PathArguments() {}

  /** Protobuf encodes an unpaired surrogate as '?', so the request would name another file. */
  static void checkEncoding(String path) throws ChainFsException {
    if (path.codePoints().anyMatch(value -> Character.getType(value) == Character.SURROGATE)) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT, "path contains an unpaired surrogate: " + path);
    }
  }

  /** Checks the path of an entry that is about to be created. */
  static void checkNewPath(String path) throws ChainFsException {
    checkEncoding(path);
    if (ChainFsTrash.isReservedPath(path)) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT, "path is reserved for the trash: " + path);
    }
  }
}
