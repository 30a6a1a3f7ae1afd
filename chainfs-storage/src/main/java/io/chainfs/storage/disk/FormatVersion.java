package io.chainfs.storage.disk;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;

/** Checks the version field of a file. */
public final class FormatVersion {
  /**
   * From this feature level, the first shard's checkpoint and the volume markers have raised
   * versions, so that releases up to 0.5.0 exit before they change a file.
   */
  public static final int RAISING_FEATURE_LEVEL = 6;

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
