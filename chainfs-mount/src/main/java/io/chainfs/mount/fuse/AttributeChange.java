package io.chainfs.mount.fuse;

import java.nio.ByteBuffer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code SETATTR}. Null leaves an attribute unchanged.
 *
 * @param handleId the file of an {@code ftruncate}
 */
public record AttributeChange(
    @Nullable Long handleId,
    @Nullable Long length,
    @Nullable Integer mode,
    boolean changesOwner,
    @Nullable Instant accessTime,
    @Nullable Instant modificationTime) {
  private static final int FATTR_MODE = 1;
  private static final int FATTR_UID = 1 << 1;
  private static final int FATTR_GID = 1 << 2;
  private static final int FATTR_SIZE = 1 << 3;
  private static final int FATTR_ATIME = 1 << 4;
  private static final int FATTR_MTIME = 1 << 5;
  private static final int FATTR_FH = 1 << 6;

  /** The metadata has times in milliseconds, as 64-bit numbers. */
  private static final long MAX_EPOCH_SECOND = Long.MAX_VALUE / 1000 - 1;

  /** Parses a {@code fuse_setattr_in}. */
  public static AttributeChange parse(ByteBuffer body) {
    int fields = body.getInt(0);
    return new AttributeChange(
        (fields & FATTR_FH) != 0 ? body.getLong(8) : null,
        (fields & FATTR_SIZE) != 0 ? body.getLong(16) : null,
        (fields & FATTR_MODE) != 0 ? body.getInt(68) & 07777 : null,
        ((fields & FATTR_UID) != 0 && body.getInt(76) != Attributes.USER_ID)
            || ((fields & FATTR_GID) != 0 && body.getInt(80) != Attributes.GROUP_ID),
        (fields & FATTR_ATIME) != 0 ? convertTime(body.getLong(32), body.getInt(56)) : null,
        (fields & FATTR_MTIME) != 0 ? convertTime(body.getLong(40), body.getInt(60)) : null);
  }

  /** Clamps and rounds down, as Linux does for the range and resolution of a local file system. */
  private static Instant convertTime(long seconds, int nanos) {
    long clampedSeconds = Math.max(-MAX_EPOCH_SECOND, Math.min(MAX_EPOCH_SECOND, seconds));
    return Instant.ofEpochMilli(clampedSeconds * 1000 + nanos / 1_000_000);
  }
}
