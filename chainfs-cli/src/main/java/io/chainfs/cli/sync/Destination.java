package io.chainfs.cli.sync;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.Precondition;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The only changes that a sync makes. Each is conditional on the entry that it has examined, and
 * none destroys a byte. Thread-safe.
 */
final class Destination {
  /** All syncs share one ID, so each can fence a killed sync, but none an application. */
  private static final UUID WRITER_ID = UUID.fromString("c4a1f5a0-0000-4000-8000-000073796e63");

  private static final int OWNER_FILE_ACCESS = 0600;
  static final int OWNER_DIRECTORY_ACCESS = 0700;

  private interface Mutation<T> {
    T apply() throws IOException;
  }

  private final ChainFsClient client;

  Destination(ChainFsClient client) {
    this.client = client;
  }

  void createDirectory(String path) throws IOException {
    mutate(
        path,
        () -> {
          client.createDirectories(path, OWNER_DIRECTORY_ACCESS);
          return true;
        });
  }

  ChainFsOutputStream createFile(String path, FileStatus original) throws IOException {
    return mutate(path, () -> client.createResumable(path, createOptions(original), WRITER_ID));
  }

  ChainFsOutputStream appendFile(FileStatus copy) throws IOException {
    return mutate(
        copy.path(), () -> requireUnchanged(copy).appendResumable(copy.path(), WRITER_ID));
  }

  /** The publication moves {@code copy} to the trash. */
  StagedFile replaceFile(FileStatus copy, FileStatus original) throws IOException {
    checkTrash(copy.path());
    return mutate(
        copy.path(),
        () ->
            requireUnchanged(copy)
                .getTrash()
                .createStaged(copy.path(), createOptions(original).withOverwrite(true)));
  }

  /** Fences the sync that writes {@code copy}, and closes the file. */
  void recoverFile(FileStatus copy) throws IOException {
    try {
      mutate(copy.path(), () -> client.resume(copy.path(), WRITER_ID, 0)).close();
    } catch (LeaseLostException e) {
      throw new ChainFsException(
          ErrorCode.LEASE_HELD,
          "the destination's %s is held by another writer or by a lease recovery; if that writer has crashed, run 'chainfs recover-lease' for the path in the destination"
              .formatted(copy.path()),
          e);
    }
  }

  void deleteEntry(FileStatus copy) throws IOException {
    checkTrash(copy.path());
    mutate(
        copy.path(),
        () -> {
          requireUnchanged(copy).getTrash().delete(copy.path(), true);
          return true;
        });
  }

  /** Moves a closed file at {@code newPath} to the trash. */
  void renameFile(FileStatus copy, RemotePath newPath) throws IOException {
    checkTrash(newPath.path());
    if (!newPath.getParent().isDirectory()) {
      createDirectory(newPath.getParent().path());
    }
    requireUnchanged(copy).getTrash().rename(copy.path(), newPath.path());
  }

  void setAttributes(FileStatus copy, FileAttributes attributes) throws IOException {
    requireUnchanged(copy).setAttributes(copy.path(), attributes);
  }

  private ChainFsClient requireUnchanged(FileStatus copy) throws IOException {
    return client.withPreconditions(
        new Precondition(copy.path())
            .withFileId(copy.fileId())
            .withTruncationCount(copy.truncationCount())
            .withLength(copy.directory() || copy.open() ? null : copy.length()));
  }

  private void checkTrash(String path) throws IOException {
    if (client.getTrash().getRetentionMinutes() == 0) {
      throw new IOException(
          "cannot replace or delete %s: the destination has trash.retention=0".formatted(path));
    }
  }

  /** Nobody else may read the file until it has the owner and the group of its original. */
  private static CreateOptions createOptions(FileStatus original) {
    return CreateOptions.DEFAULT.withMode(OWNER_FILE_ACCESS).withBlockSize(original.blockSize());
  }

  /** A copied read-only mode also binds its owner. The job restores the modes afterward. */
  private <T> T mutate(String path, Mutation<T> mutation) throws IOException {
    try {
      return mutation.apply();
    } catch (PermissionDeniedException e) {
      RemotePath entry = new RemotePath(client, path);
      for (RemotePath candidate : List.of(entry.getParent(), entry)) {
        Optional<FileStatus> status = candidate.findStatus();
        if (status.isPresent()) {
          int access = status.get().directory() ? OWNER_DIRECTORY_ACCESS : OWNER_FILE_ACCESS;
          if ((status.get().mode() & access) != access) {
            client.setMode(candidate.path(), status.get().mode() | access);
          }
        }
      }
      return mutation.apply();
    }
  }
}
