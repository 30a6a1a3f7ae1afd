package io.chainfs.mount.fuse;

import java.time.Instant;

/**
 * What {@code stat} returns. Every file appears to belong to the user of this process.
 *
 * @param truncationCount identifies the content together with {@code length}
 * @param mode the permission bits
 */
public record Attributes(
    long inodeNumber,
    boolean directory,
    long length,
    long truncationCount,
    int mode,
    boolean deleted,
    Instant modificationTime,
    Instant changeTime,
    Instant accessTime) {
  public static final int USER_ID = Libc.getuid();
  public static final int GROUP_ID = Libc.getgid();

  /** Advances the modification time and the change time to at least {@code time}. */
  public Attributes addModification(Instant time) {
    return withContent(
        length,
        truncationCount,
        deleted,
        time.isAfter(modificationTime) ? time : modificationTime,
        time.isAfter(changeTime) ? time : changeTime);
  }

  public Attributes withModificationTime(Instant newTime) {
    return withContent(length, truncationCount, deleted, newTime, changeTime);
  }

  public Attributes withLength(long newLength) {
    return withContent(newLength, truncationCount, deleted, modificationTime, changeTime);
  }

  public Attributes withContent(
      long newLength,
      long newTruncationCount,
      boolean nowDeleted,
      Instant newModificationTime,
      Instant newChangeTime) {
    return new Attributes(
        inodeNumber,
        directory,
        newLength,
        newTruncationCount,
        mode,
        nowDeleted,
        newModificationTime,
        newChangeTime,
        accessTime);
  }
}
