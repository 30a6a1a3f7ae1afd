package io.chainfs.client;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;

/** The one check of a path that the metadata service cannot make. */
final class PathArguments {
  private PathArguments() {}

  /** Protobuf encodes an unpaired surrogate as '?', so the request would name another file. */
  static void checkEncoding(String path) throws ChainFsException {
    if (path.codePoints().anyMatch(value -> Character.getType(value) == Character.SURROGATE)) {
      throw new ChainFsException(
          ErrorCode.INVALID_ARGUMENT, "path contains an unpaired surrogate: " + path);
    }
  }
}
