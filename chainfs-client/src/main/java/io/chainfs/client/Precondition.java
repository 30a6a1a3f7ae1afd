package io.chainfs.client;

import io.chainfs.protocol.message.PathCondition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a path must name when a mutation commits; see {@link ChainFsClient#withPreconditions}. A
 * null component accepts any value. The file ID, truncation count and length together identify a
 * file's content. An absent path gives {@code FILE_NOT_FOUND}, unless a file ID is expected.
 *
 * @param length that of a closed file; one with a writer gives {@code LEASE_HELD}
 */
public record Precondition(
    String path,
    @Nullable Long fileId,
    @Nullable Boolean directory,
    @Nullable Long length,
    @Nullable Long truncationCount) {
  /** Requires only that {@code path} exists. */
  public Precondition(String path) {
    this(path, null, null, null, null);
  }

  public Precondition withFileId(@Nullable Long expected) {
    return new Precondition(path, expected, directory, length, truncationCount);
  }

  public Precondition withDirectory(boolean expected) {
    return new Precondition(path, fileId, expected, length, truncationCount);
  }

  public Precondition withLength(@Nullable Long expected) {
    return new Precondition(path, fileId, directory, expected, truncationCount);
  }

  public Precondition withTruncationCount(@Nullable Long expected) {
    return new Precondition(path, fileId, directory, length, expected);
  }

  PathCondition createMessage() {
    PathCondition.Builder message = PathCondition.newBuilder().setPath(path);
    Optional.ofNullable(fileId).ifPresent(message::setFileId);
    Optional.ofNullable(directory).ifPresent(message::setDirectory);
    Optional.ofNullable(length).ifPresent(message::setLength);
    Optional.ofNullable(truncationCount).ifPresent(message::setTruncationCount);
    return message.build();
  }
}
