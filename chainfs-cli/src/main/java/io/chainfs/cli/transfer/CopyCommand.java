package io.chainfs.cli.transfer;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.cli.support.FileModes;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.SourceNames;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NotDirectoryException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code cp} command. */
@Command(
    name = "cp",
    description = "Copy files and directories, within a cluster or between clusters.",
    footer = {"  chainfs cp /data/2027 /archive/", "  chainfs cp /data chainfs://backup:7400/"})
public final class CopyCommand extends TransferCommand {
  @Parameters(
      arity = "2..*",
      paramLabel = "SOURCE... DESTINATION",
      hideParamSyntax = true,
      description = "The destination is the new path or a directory.")
  List<String> arguments;

  @Mixin TrashOption trash;

  @Override
  void measureSources(ProgressBar progress) throws IOException {
    measureRemoteSources(getSources(), progress);
  }

  @Override
  void submitTransfers(TransferQueue queue) throws IOException {
    String destinationArgument = arguments.get(arguments.size() - 1);
    RemotePath destination = parsePath(destinationArgument);
    boolean intoDirectory = destination.isDirectory() || destinationArgument.endsWith("/");
    if (getSources().size() > 1 && !intoDirectory) {
      throw new NotDirectoryException(destination.path());
    }
    SourceNames names = new SourceNames();
    forEachPath(
        getSources(),
        source ->
            submitTree(
                source,
                intoDirectory
                    ? destination.resolve(names.requireUnique(source.getName()))
                    : destination,
                queue));
  }

  private List<String> getSources() {
    return arguments.subList(0, arguments.size() - 1);
  }

  private void submitTree(RemotePath root, RemotePath destination, TransferQueue queue)
      throws IOException {
    if (root.contains(destination)) {
      throw new IOException("cannot copy %s into itself: %s".formatted(root, destination));
    }
    root.visitWholeTree(
        queue::reportError,
        status -> {
          RemotePath target = destination.resolve(status.path().substring(root.path().length()));
          int mode = FileModes.applyUmask(status.mode());
          if (status.directory()) {
            target.client().createDirectories(target.path(), mode | 0700);
            return;
          }
          CreateOptions options =
              CreateOptions.DEFAULT
                  .withOverwrite(overwrite)
                  .withMode(mode)
                  .withBlockSize(status.blockSize());
          queue.submit(
              status.open() ? Long.MAX_VALUE : status.length(),
              listener -> copyFile(root, status, target, options, listener));
        });
  }

  private void copyFile(
      RemotePath root,
      FileStatus source,
      RemotePath target,
      CreateOptions options,
      IoConsumer<Integer> listener)
      throws IOException {
    try (InputStream input = root.openEntry(source)) {
      RemoteFiles.writeFile(
          target, options, trash, output -> Streams.copy(input, output, listener));
    }
  }
}
