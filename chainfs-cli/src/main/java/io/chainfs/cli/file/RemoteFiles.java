package io.chainfs.cli.file;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.client.error.Errors;
import io.chainfs.client.error.PermissionDeniedException;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes uploaded files, which appear under their names only when they are complete. */
final class RemoteFiles {
  private RemoteFiles() {}

  /**
   * Has {@code writer} fill a temporary file, and renames that to {@code destination}. A replaced
   * file passes on its mode and group, and its owner if the caller may assign it.
   */
  static void writeFile(
      RemotePath destination, CreateOptions options, IoConsumer<OutputStream> writer)
      throws IOException {
    Optional<FileStatus> replaced = destination.findStatus();
    // The rename checks this too, but only after the whole upload.
    if (!options.overwrite() && replaced.isPresent()) {
      throw TransferCommand.createExistsError(destination);
    }
    ChainFsClient client = destination.client();
    RemotePath temporaryFile =
        destination.getParent().resolve(TransferCommand.createTemporaryName());
    try (Cleanup cleanup = Cleanup.register(() -> deleteIfExists(temporaryFile))) {
      try (OutputStream output =
          client.create(
              temporaryFile.path(), replaced.isPresent() ? options.withMode(0600) : options)) {
        writer.accept(output);
      }
      if (replaced.isPresent()) {
        copyAttributes(replaced.get(), temporaryFile);
      }
      client.rename(temporaryFile.path(), destination.path(), options.overwrite());
      cleanup.cancel();
    } catch (ChainFsException e) {
      String message =
          e.toResponse().getMessage().replace(temporaryFile.path(), destination.path());
      throw Errors.createTypedException(new ChainFsException(e.getCode(), message, e));
    }
  }

  private static void copyAttributes(FileStatus replaced, RemotePath file) throws IOException {
    boolean sameGroup =
        trySetOwner(file, replaced.owner(), replaced.group())
            || trySetOwner(file, null, replaced.group());
    // Another group gets only the access that its members had as others.
    int groupMask = sameGroup ? 0070 : (replaced.mode() & 0007) << 3;
    file.client().setMode(file.path(), replaced.mode() & (0707 | groupMask));
  }

  private static boolean trySetOwner(RemotePath file, @Nullable String owner, String group)
      throws IOException {
    try {
      file.client().setOwner(file.path(), owner, group);
      return true;
    } catch (PermissionDeniedException e) {
      return false;
    }
  }

  private static void deleteIfExists(RemotePath file) throws IOException {
    if (file.findStatus().isPresent()) {
      file.client().delete(file.path());
    }
  }
}
