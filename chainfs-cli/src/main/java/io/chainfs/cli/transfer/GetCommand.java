package io.chainfs.cli.transfer;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.SourceNames;
import io.chainfs.client.FileStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code get} command. */
@Command(
    name = "get",
    description = "Download files and directories.",
    footer = {"  chainfs get /data/events.parquet .", "  chainfs get /src.tar - | tar -x"})
public final class GetCommand extends TransferCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH... LOCAL",
      hideParamSyntax = true,
      description =
          "The sources and the destination, with - for standard output. A single argument is downloaded to the working directory.")
  List<String> arguments;

  @Override
  void measureSources(ProgressBar progress) throws IOException {
    measureRemoteSources(getSources(), progress);
  }

  @Override
  boolean writesStandardOutput() {
    return getDestination().equals(Streams.STANDARD_STREAM);
  }

  @Override
  void submitTransfers(TransferQueue queue) throws IOException {
    if (writesStandardOutput()) {
      forEachPath(getSources(), CatCommand::printFile);
      return;
    }
    Path destination = Path.of(getDestination());
    if (getDestination().endsWith("/") && !Files.isDirectory(destination)) {
      Files.createDirectories(destination);
    }
    boolean intoDirectory = Files.isDirectory(destination);
    if (getSources().size() > 1 && !intoDirectory) {
      throw new NotDirectoryException(destination.toString());
    }
    Path parent = destination.getParent();
    if (parent != null && !Files.isDirectory(parent)) {
      throw new NotDirectoryException(parent.toString());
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
    return arguments.subList(0, Math.max(1, arguments.size() - 1));
  }

  private String getDestination() {
    return arguments.size() == 1 ? "." : arguments.get(arguments.size() - 1);
  }

  private void submitTree(RemotePath root, Path destination, TransferQueue queue)
      throws IOException {
    root.visitWholeTree(
        queue::reportError,
        status -> {
          Path localPath =
              Path.of(destination.toString(), status.path().substring(root.path().length()));
          if (!status.directory()) {
            queue.submit(
                status.open() ? Long.MAX_VALUE : status.length(),
                /* repeatable= */ false,
                listener ->
                    LocalFiles.writeFile(
                        localPath,
                        status.mode(),
                        overwrite,
                        output -> copyContent(root, status, output, listener)));
          } else if (!Files.isDirectory(localPath)) {
            LocalFiles.createDirectory(localPath, status.mode());
          }
        });
  }

  private static void copyContent(
      RemotePath root, FileStatus source, OutputStream output, IoConsumer<Integer> listener)
      throws IOException {
    try (InputStream input = root.openEntry(source)) {
      Streams.copy(input, output, listener);
    }
  }
}
