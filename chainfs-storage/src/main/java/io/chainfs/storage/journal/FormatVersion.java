package io.chainfs.storage.journal;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;

/** The version of all file formats of a storage node. */
public final class FormatVersion {
  public static final int CURRENT = 1;

  private FormatVersion() {}

  public static void requireSupported(int version, String fileName) throws ChainFsException {
    if (version != CURRENT) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "file %s has formatVersion=%d, but this release reads formatVersion=%d"
              .formatted(fileName, version, CURRENT));
    }
  }
}
