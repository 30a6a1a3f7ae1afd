package io.chainfs.cli.transfer;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.PathExistsException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;

/** Writes uploaded files, which appear under their names only when they are complete. */
final class RemoteFiles {
  private RemoteFiles() {}

  /** A replaced file passes on its mode, owner and group. */
  static void writeFile(
      RemotePath destination,
      CreateOptions options,
      TrashOption trash,
      IoConsumer<OutputStream> writer)
      throws IOException {
    boolean useTrash = options.overwrite() && trash.usesTrash();
    // A signal discards the file, even during its creation, which releases the path at once.
    CompletableFuture<Closeable> created = new CompletableFuture<>();
    try (Cleanup unused = Cleanup.register(() -> created.join().close())) {
      StagedFile file;
      try {
        file =
            useTrash
                ? destination.client().getTrash().createStaged(destination.path(), options)
                : destination.client().createStaged(destination.path(), options);
        created.complete(file);
      } finally {
        created.complete(() -> {});
      }
      writer.accept(file.getOutput());
      file.publish();
    } catch (PathExistsException e) {
      throw useTrash
          ? TrashOption.createFeatureLevelError(destination, e)
          : TransferCommand.createExistsError(destination);
    }
  }
}
