package io.chainfs.cli.file;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.TaskQueue;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments and the traversal that {@code chmod} and {@code chown} share. */
abstract class AttributeCommand extends ClientCommand {
  private static final int CONCURRENT_FILE_COUNT = 256;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description = "The files and directories.")
  List<String> paths;

  @Option(
      names = {"-R", "--recursive"},
      description = "Change all descendants too.")
  boolean recursive;

  final void applyChange(IoConsumer<RemotePath> change) throws IOException {
    forEachPath(
        paths,
        root -> {
          if (recursive) {
            changeTree(root, change);
          } else {
            change.accept(root);
          }
        });
  }

  private void changeTree(RemotePath root, IoConsumer<RemotePath> change) throws IOException {
    // A task and a repeated listing can find the same replaced file.
    Set<String> messages = ConcurrentHashMap.newKeySet();
    Consumer<IOException> errorReporter =
        error -> {
          if (messages.add(String.valueOf(error.getMessage()))) {
            reportError(error);
          }
        };
    try (TaskQueue tasks = new TaskQueue(CONCURRENT_FILE_COUNT, errorReporter)) {
      root.visitWholeTree(
          errorReporter,
          status -> {
            RemotePath entry = new RemotePath(root.client(), status.path());
            if (status.directory()) {
              // The change may grant the access that the directory's listing needs.
              change.accept(entry);
            } else {
              tasks.submit(
                  1,
                  () -> {
                    change.accept(entry);
                    entry.checkFileId(status.fileId());
                  });
            }
          });
    }
  }
}
