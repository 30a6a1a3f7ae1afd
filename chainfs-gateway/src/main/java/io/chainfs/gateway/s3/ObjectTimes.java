package io.chainfs.gateway.s3;

import io.chainfs.protocol.message.FileInfo;
import java.time.Instant;

/** The times that S3 reports. */
final class ObjectTimes {
  private static final long MAX_TIME_MILLIS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  private ObjectTimes() {}

  /** A suspended file's writer may resume. */
  static boolean hasWriter(FileInfo file) {
    return file.getOpen() || file.getSuspended();
  }

  /**
   * Returns a time no earlier than when the key got its content. The modification time alone omits
   * flushes and renames, and clients can set it back.
   */
  static long getLastModifiedMillis(FileInfo file) {
    return hasWriter(file)
        ? System.currentTimeMillis()
        : clampTime(
            Math.max(
                file.getModificationTimeMillis(),
                Math.max(file.getChangeTimeMillis(), file.getMoveTimeMillis())));
  }

  /** Clients can set any time, but S3's clients parse only years of four digits. */
  static long clampTime(long timeMillis) {
    return Math.max(0, Math.min(timeMillis, MAX_TIME_MILLIS));
  }
}
