package io.chainfs.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.FileHandle;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ConcatTarget;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.FindConcatTargetsRequest;
import java.io.IOException;
import java.nio.file.NotDirectoryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The source cluster since its last restore. Within one history, a file ID, a truncation count and
 * a sealed length identify a file's content. The destination stores this knowledge in origin tags,
 * so a sync has no state of its own.
 */
final class SourceHistory {
  /** The destination may hold data that the source has lost. */
  static final class UnconfirmedException extends IOException {
    private static final long serialVersionUID = 1;

    UnconfirmedException(String message) {
      super(message);
    }
  }

  /** One file of the live tree between two truncations, during which it only grows. */
  record Version(long fileId, long truncationCount) {
    Version(FileStatus original) {
      this(original.liveFileId(), original.truncationCount());
    }

    Version(FileInfo original) {
      this(getLiveFileId(original), original.getTruncationCount());
    }
  }

  private static final long EDIT_COUNT_MASK = 0xfffe;

  private final RemotePath liveRoot;
  private final RemotePath copiedRoot;
  private final long copiedRootId;

  /** What a snapshot adds to the live IDs of its files, unless a restore lies between them. */
  private final long fileIdOffset;

  private final String clusterUuid;
  private final long directoryTag;

  /** {@code copiedRoot} is {@code liveRoot} or one of its snapshots. */
  SourceHistory(RemotePath liveRoot, RemotePath copiedRoot) throws IOException {
    this.liveRoot = liveRoot;
    this.copiedRoot = copiedRoot;
    clusterUuid = liveRoot.client().getAdmin().getClusterSummary().getClusterUuid();
    directoryTag = readDirectoryTag();
    FileStatus root = getDirectoryStatus(copiedRoot);
    copiedRootId = root.fileId();
    fileIdOffset = root.fileId() - root.liveFileId();
  }

  long getDirectoryTag() {
    return directoryTag;
  }

  /** Returns the tag of a copy whose bytes are verified to be sealed bytes of {@code original}. */
  long computeFileTag(Version original, FileStatus copy) {
    return computeFileTag(original, Long.toString(copy.length()), copy);
  }

  /**
   * Returns the tag of a closed copy that has received only bytes of {@code original}, some of them
   * from an open block. The loss of that block's nodes can discard them. The tag ends with the
   * copy's next append.
   */
  long computeUnsealedTag(Version original, FileStatus copy) {
    return computeFileTag(original, "unsealed " + copy.length(), copy);
  }

  /**
   * Like {@link #computeUnsealedTag}, for a copy that grows. Each further writer raises the copy's
   * {@code editCount}, which changes only the low bits of the tag.
   */
  long computeGrowingTag(Version original, FileStatus copy, long editCount) {
    return computeFileTag(original, "unsealed", copy) ^ ((editCount << 1) & EDIT_COUNT_MASK);
  }

  private long computeFileTag(Version original, String extent, FileStatus copy) {
    return computeTag(
        original.fileId()
            + " "
            + original.truncationCount()
            + " "
            + extent
            + " "
            + copy.truncationCount());
  }

  /** Returns whether the tag of {@code copy} proves that it is a prefix of {@code original}. */
  boolean isVerifiedPrefix(FileStatus copy, Version original) {
    return !copy.directory() && !copy.open() && copy.originTag() == computeFileTag(original, copy);
  }

  /** Returns whether {@code copy} has any tag of {@code original}. */
  boolean isCopyOf(FileStatus copy, Version original) {
    return !copy.directory()
        && (copy.originTag() == computeFileTag(original, copy)
            || ((copy.originTag() ^ computeGrowingTag(original, copy, 0)) & ~EDIT_COUNT_MASK) == 0
            || copy.originTag() == computeUnsealedTag(original, copy));
  }

  /** Returns whether the closed {@code copy} has a valid tag of an open log. */
  boolean isUnsealedCopy(FileStatus copy, long editCount, Version original) {
    return copy.originTag() == computeUnsealedTag(original, copy)
        || copy.originTag() == computeGrowingTag(original, copy, editCount);
  }

  /** The origin ID of another history decodes to the ID of no file. */
  long computeOriginId(FileStatus original) {
    return original.liveFileId() ^ directoryTag;
  }

  /** Returns the live ID of the original of {@code copy}, or 0 if that was not recorded. */
  long getOriginalId(FileStatus copy) {
    return copy.originId() == 0 ? 0 : copy.originId() ^ directoryTag;
  }

  /** Returns the files that exist and are readable, by their live IDs. */
  Map<Long, FileInfo> findOriginals(List<Long> liveFileIds) throws IOException {
    List<FileHandle> handles =
        liveFileIds.stream()
            .filter(fileId -> fileId != 0)
            .map(fileId -> new FileHandle(fileId + fileIdOffset, copiedRoot.path()))
            .toList();
    Map<Long, FileInfo> originals = new HashMap<>();
    for (FileInfo file : copiedRoot.client().getObjects().findFiles(handles)) {
      originals.put(getLiveFileId(file), file);
    }
    return originals;
  }

  /** Returns the files of the tree to which concats have moved the bytes of these. */
  List<ConcatTarget> findConcatTargets(List<Long> liveFileIds) throws IOException {
    return (liveFileIds.isEmpty() || !DestinationState.hasOriginFeatures(copiedRoot.client()))
        ? List.of()
        : copiedRoot
            .client()
            .getAdmin()
            .callLeader(
                NamespaceMethods.FIND_CONCAT_TARGETS,
                FindConcatTargetsRequest.newBuilder()
                    .setPath(copiedRoot.path())
                    .addAllFileIds(liveFileIds)
                    .build())
            .getTargetsList();
  }

  private static long getLiveFileId(FileInfo file) {
    return file.getLiveFileId() == 0 ? file.getFileId() : file.getLiveFileId();
  }

  /** Refuses a destination that mirrors another history, unless an operator has named this one. */
  void checkDestination(FileStatus destinationRoot, @Nullable String confirmation)
      throws UnconfirmedException {
    long tag = destinationRoot.originTag();
    if (tag != 0 && tag != directoryTag && !formatTag(directoryTag).equals(confirmation)) {
      throw createUnconfirmedError(directoryTag);
    }
  }

  /**
   * Proves that the earlier reads of the source belong to this history, and that its root exists.
   * Call this between those reads and the change that they cause.
   */
  void checkUnchanged() throws IOException {
    long currentTag = readDirectoryTag();
    if (currentTag != directoryTag) {
      throw createUnconfirmedError(currentTag);
    }
    if (!copiedRoot.equals(liveRoot)) {
      copiedRoot.checkFileId(copiedRootId);
    }
  }

  /** Only a restore changes the truncation count of a directory. */
  private long readDirectoryTag() throws IOException {
    return computeTag(Long.toString(getDirectoryStatus(liveRoot).truncationCount()));
  }

  private long computeTag(String identity) {
    UUID hash = UUID.nameUUIDFromBytes((clusterUuid + " " + identity).getBytes(UTF_8));
    // A tag of 0 is absent.
    return (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) >>> 1 | 1;
  }

  private UnconfirmedException createUnconfirmedError(long tag) {
    return new UnconfirmedException(
        "the source %s was restored, or is in another cluster than the last sync's; the destination may have newer data. To change it anyway, add --confirm-source %s"
            .formatted(liveRoot, formatTag(tag)));
  }

  private static String formatTag(long tag) {
    return "%016x".formatted(tag);
  }

  static FileStatus getDirectoryStatus(RemotePath path) throws IOException {
    FileStatus status = path.client().getStatus(path.path(), LengthMode.SEALED);
    if (!status.directory()) {
      throw new NotDirectoryException(path.path());
    }
    return status;
  }
}
