package io.chainfs.client;

import java.time.Instant;
import java.util.List;

/**
 * The attributes of a file or directory.
 *
 * @param path the absolute path
 * @param fileId unique in the cluster, and unchanged by a rename
 * @param length for an open file, see {@link LengthMode}
 * @param lengthIsLowerBound whether {@code length} may omit flushed bytes of an open file, because
 *     storage nodes were not asked or did not answer
 * @param open whether a writer or a lease recovery holds the file's lease, or the file is {@code
 *     suspended}. Such a file is not complete.
 * @param mode the POSIX permission bits
 * @param truncationCount changes with each truncate of the file, and each restore of the metadata
 * @param originTag the value by which {@code chainfs sync} recognizes its copy, or 0
 * @param liveFileId in a snapshot, the ID that the entry had in the live tree; otherwise {@code
 *     fileId}
 * @param suspended whether the open file has no lease, because its writer has disconnected and may
 *     still resume
 * @param changeTime that of the last change of content, name or attributes. Below feature level 6,
 *     it is {@code modificationTime}.
 * @param originId the value by which {@code chainfs sync} finds the original of its copy, or 0
 * @param headerDigest equal for entries with equal S3 headers; empty without headers or read access
 */
public record FileStatus(
    String path,
    long fileId,
    boolean directory,
    long length,
    boolean lengthIsLowerBound,
    boolean open,
    long blockSize,
    Instant modificationTime,
    Instant accessTime,
    String owner,
    String group,
    int mode,
    long truncationCount,
    long originTag,
    long liveFileId,
    boolean suspended,
    Instant changeTime,
    long originId,
    String headerDigest) {
  public FileStatus(
      String path,
      long fileId,
      boolean directory,
      long length,
      boolean lengthIsLowerBound,
      boolean open,
      long blockSize,
      Instant modificationTime,
      Instant accessTime,
      String owner,
      String group,
      int mode,
      long truncationCount,
      long originTag,
      long liveFileId,
      boolean suspended,
      Instant changeTime) {
    this(
        path,
        fileId,
        directory,
        length,
        lengthIsLowerBound,
        open,
        blockSize,
        modificationTime,
        accessTime,
        owner,
        group,
        mode,
        truncationCount,
        originTag,
        liveFileId,
        suspended,
        changeTime,
        0,
        "");
  }

  /** Returns whether the mode gives an ordinary user all bits of {@code access}: 4, 2 and 1. */
  public boolean grantsAccess(String user, List<String> groups, int access) {
    int shift = owner.equals(user) ? 6 : groups.contains(group) ? 3 : 0;
    return (access & ~(mode >> shift)) == 0;
  }

  /** Returns the last component of the path, which is empty for the root. */
  public String getName() {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
