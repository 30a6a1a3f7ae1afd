package io.chainfs.cli.sync;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.Precondition;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ObjectAttributes;
import io.chainfs.protocol.message.ObjectName;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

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
  private final String rootPrefix;

  Destination(RemotePath root) {
    client = root.client();
    rootPrefix = root.path().equals("/") ? "/" : root.path() + "/";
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

  /** Fences the sync that writes {@code copy}, and returns the status of the closed file. */
  FileStatus recoverFile(FileStatus copy) throws IOException {
    try {
      mutate(copy.path(), () -> client.resume(copy.path(), WRITER_ID, 0)).close();
    } catch (LeaseLostException e) {
      throw new ChainFsException(
          ErrorCode.LEASE_HELD,
          "the destination's %s is held by another writer or by a lease recovery; if that writer has crashed, run 'chainfs recover-lease' for the path in the destination"
              .formatted(copy.path()),
          e);
    }
    FileStatus recovered = client.getStatus(copy.path(), LengthMode.SEALED);
    if (recovered.fileId() != copy.fileId() || recovered.open()) {
      throw FileCopy.createConflictError(copy.path());
    }
    return recovered;
  }

  /** Includes the flushed bytes of an open copy. */
  long getLength(FileStatus copy) throws IOException {
    FileStatus current = copy.open() ? client.getStatus(copy.path()) : copy;
    if (current.fileId() != copy.fileId()) {
      throw FileCopy.createConflictError(copy.path());
    }
    return current.length();
  }

  void deleteEntry(FileStatus copy) throws IOException {
    checkTrash(copy.path());
    RemotePath entry = new RemotePath(client, copy.path());
    try {
      requireUnchanged(copy).getTrash().delete(copy.path(), true);
    } catch (PermissionDeniedException e) {
      grantOwnerAccess(entry.getParent());
      entry.visitTree(
          LengthMode.SEALED,
          status -> {
            if (status.directory()) {
              grantOwnerAccess(status);
            }
          });
      requireUnchanged(copy).getTrash().delete(copy.path(), true);
    }
  }

  /** Creates the missing ancestors of {@code newPath}, which must not exist. */
  void renameEntry(FileStatus copy, RemotePath newPath) throws IOException {
    if (!newPath.getParent().isDirectory()) {
      createDirectory(newPath.getParent().path());
    }
    try {
      requireUnchanged(copy).rename(copy.path(), newPath.path());
    } catch (PermissionDeniedException e) {
      RemotePath entry = new RemotePath(client, copy.path());
      grantOwnerAccess(entry.getParent());
      grantOwnerAccess(entry);
      grantOwnerAccess(newPath.getParent());
      requireUnchanged(copy).rename(copy.path(), newPath.path());
    }
  }

  /**
   * Makes the directory {@code copy} an S3 key with {@code attributes}, or with null a mere prefix.
   * Returns whether that has changed it.
   */
  boolean setDirectoryKey(FileStatus copy, @Nullable ObjectAttributes attributes)
      throws IOException {
    RemotePath directory = new RemotePath(client, copy.path());
    ObjectAttributes expected = attributes;
    if (expected == null
        && client.listDirectory(copy.path(), "", 1, LengthMode.SEALED).entries().isEmpty()) {
      // An empty directory is a key in any case, and deleting that key would delete it.
      if (client.getObjects().getFile(copy.path()).getObject().getHeadersCount() == 0) {
        return false;
      }
      expected = ObjectAttributes.getDefaultInstance();
    }
    ChangeObjectRequest.Builder request =
        ChangeObjectRequest.newBuilder()
            .setName(
                ObjectName.newBuilder()
                    .setBucket(directory.getParent().path())
                    .setKey(directory.getName() + "/"))
            .setChange(ChangeObjectRequest.Change.DELETE_OBJECT);
    if (expected != null) {
      request.setChange(ChangeObjectRequest.Change.PUT_DIRECTORY).setAttributes(expected);
    }
    mutate(copy.path(), () -> requireUnchanged(copy).getObjects().changeObject(request.build()));
    return true;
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
      grantOwnerAccess(entry.getParent());
      grantOwnerAccess(entry);
      return mutation.apply();
    }
  }

  /** For an absent path, changes its nearest ancestor that exists. */
  private void grantOwnerAccess(RemotePath path) throws IOException {
    Optional<FileStatus> status = path.findStatus();
    if (status.isPresent()) {
      grantOwnerAccess(status.get());
    } else {
      grantOwnerAccess(path.getParent());
    }
  }

  /** No job would restore a mode outside the root. */
  private void grantOwnerAccess(FileStatus entry) throws IOException {
    int access = entry.directory() ? OWNER_DIRECTORY_ACCESS : OWNER_FILE_ACCESS;
    if ((entry.mode() & access) != access && (entry.path() + "/").startsWith(rootPrefix)) {
      client.setMode(entry.path(), entry.mode() | access);
    }
  }
}
