package io.chainfs.mount.fuse;

import java.time.Instant;

/**
 * What {@code stat} returns. Every file appears to belong to the user of this process.
 *
 * @param mode the permission bits
 */
public record Attributes(
    long inodeNumber,
    boolean directory,
    long length,
    int mode,
    boolean deleted,
    Instant modificationTime,
    Instant accessTime) {
  public static final int USER_ID = Libc.getuid();
  public static final int GROUP_ID = Libc.getgid();

  public Attributes withModificationTime(Instant newTime) {
    return new Attributes(inodeNumber, directory, length, mode, deleted, newTime, accessTime);
  }

  public Attributes withLength(long newLength) {
    return new Attributes(
        inodeNumber, directory, newLength, mode, deleted, modificationTime, accessTime);
  }
}
