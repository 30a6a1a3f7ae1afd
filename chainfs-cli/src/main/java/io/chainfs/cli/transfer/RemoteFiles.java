package io.chainfs.cli.transfer;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.StagedFile;
import io.chainfs.client.error.PathExistsException;
import io.chainfs.protocol.ChainFsException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Writes uploaded files, which appear under their names only when they are complete. */
final class RemoteFiles {
  private static final long SIGNAL_DISCARD_TIMEOUT_SECONDS = 10;

  private RemoteFiles() {}

  /** With {@code keepAttributes}, a replaced file passes on its mode, owner and group. */
  static void writeFile(
      RemotePath destination,
      CreateOptions options,
      TrashOption trash,
      boolean keepAttributes,
      IoConsumer<OutputStream> writer)
      throws IOException {
    boolean useTrash = options.overwrite() && trash.usesTrash();
    // A signal discards the file, even during its creation, which releases the path at once.
    CompletableFuture<Closeable> created = new CompletableFuture<>();
    Cleanup cleanup = Cleanup.register(() -> discardWithinTimeout(destination, created));
    try (StagedFile file =
        useTrash
            ? destination.client().getTrash().createStaged(destination.path(), options)
            : destination.client().createStaged(destination.path(), options)) {
      created.complete(file);
      writer.accept(file.getOutput());
      file.publish(keepAttributes);
    } catch (PathExistsException e) {
      throw useTrash
          ? TrashOption.createFeatureLevelError(destination, e)
          : TransferCommand.createExistsError(destination);
    } finally {
      created.complete(() -> {});
      cleanup.cancel();
    }
  }

  /**
   * An unreachable cluster would otherwise delay the exit until {@code client.metadata.timeout}.
   */
  private static void discardWithinTimeout(
      RemotePath destination, CompletableFuture<Closeable> created) throws IOException {
    FutureTask<Boolean> discard =
        new FutureTask<>(
            () -> {
              created.join().close();
              return true;
            });
    new Thread(discard, "discard").start();
    try {
      discard.get(SIGNAL_DISCARD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw ChainFsException.from(e);
    } catch (TimeoutException | InterruptedException e) {
      throw new IOException(
          "the upload was not discarded within %d s, and holds %s until its lease expires"
              .formatted(SIGNAL_DISCARD_TIMEOUT_SECONDS, destination),
          e);
    }
  }
}
