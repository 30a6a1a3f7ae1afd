package io.chainfs.storage.disk;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;

/** Checks the version field of a file. */
public final class FormatVersion {
  private FormatVersion() {}

  public static void requireSupported(int version, int newestVersion, String fileName)
      throws ChainFsException {
    if (version < 1 || version > newestVersion) {
      throw new ChainFsException(
          ErrorCode.UNSUPPORTED_VERSION,
          "file %s has formatVersion=%d, but this release reads up to formatVersion=%d"
              .formatted(fileName, version, newestVersion));
    }
  }
}
