package io.chainfs.cli.transfer;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.cli.support.FileModes;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.SourceNames;
import io.chainfs.client.CreateOptions;
import io.chainfs.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code put} command. */
@Command(
    name = "put",
    description = "Upload files and directories. A file appears only when it is complete.",
    footer = {
      "  chainfs put events.parquet /data/events.parquet",
      "  chainfs put logs/ report.txt /archive/",
      "  tar -c src | chainfs put - chainfs://host:7400/src.tar"
    })
public final class PutCommand extends TransferCommand {
  private static final Setting<Long> BLOCK_SIZE = Setting.ofSize("--block-size", "0", "");

  @Parameters(
      arity = "2..*",
      paramLabel = "LOCAL... PATH",
      hideParamSyntax = true,
      description = "The sources, with - for standard input, and the destination.")
  List<String> arguments;

  @Option(
      names = "--block-size",
      paramLabel = "SIZE",
      description = "Default: the cluster's block.size.")
  String blockSize = BLOCK_SIZE.defaultText();

  @Mixin TrashOption trash;

  private CreateOptions createOptions = CreateOptions.DEFAULT;

  @Override
  void measureSources(ProgressBar progress) throws IOException {
    for (String source : getSources()) {
      if (source.equals(Streams.STANDARD_STREAM)) {
        progress.addFile(ProgressBar.UNKNOWN_LENGTH);
        continue;
      }
      try (Stream<Path> paths = Files.walk(Path.of(source), FileVisitOption.FOLLOW_LINKS)) {
        paths
            .filter(Files::isRegularFile)
            .forEach(file -> progress.addFile(file.toFile().length()));
      }
    }
  }

  @Override
  void submitTransfers(TransferQueue queue) throws IOException {
    createOptions =
        createOptions
            .withBlockSize(BLOCK_SIZE.parse(blockSize))
            .withOverwrite(overwrite)
            .withMode(FileModes.DEFAULT_FILE_MODE);
    String destinationArgument = arguments.get(arguments.size() - 1);
    RemotePath destination = parsePath(destinationArgument);
    List<String> sources = getSources();
    if (sources.contains("")) {
      throw createUsageError("the source path is empty");
    }
    boolean intoDirectory = destination.isDirectory() || destinationArgument.endsWith("/");
    if (sources.size() > 1 && !intoDirectory) {
      throw new NotDirectoryException(destination.path());
    }
    if (sources.contains(Streams.STANDARD_STREAM)) {
      if (intoDirectory) {
        throw new IOException(
            "standard input needs a file name, but " + destination + " is a directory");
      }
      queue.submit(
          Long.MAX_VALUE, listener -> uploadFile(Streams.STANDARD_STREAM, destination, listener));
      return;
    }
    SourceNames names = new SourceNames();
    for (String source : sources) {
      String name =
          Objects.toString(Path.of(source).toAbsolutePath().normalize().getFileName(), "");
      try {
        LocalFiles.checkEncoding(source);
        submitTree(
            Path.of(source),
            intoDirectory ? destination.resolve(names.requireUnique(name)) : destination,
            queue);
      } catch (IOException e) {
        queue.reportError(e);
      }
    }
  }

  private List<String> getSources() {
    return arguments.subList(0, arguments.size() - 1);
  }

  private void submitTree(Path root, RemotePath destination, TransferQueue queue)
      throws IOException {
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
              throws IOException {
            try {
              LocalFiles.checkEncoding(directory);
            } catch (IOException e) {
              queue.reportError(e);
              return FileVisitResult.SKIP_SUBTREE;
            }
            destination
                .client()
                .createDirectories(mapPath(directory).path(), FileModes.DEFAULT_DIRECTORY_MODE);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            // A pipe or device is read only if it is named explicitly.
            if (!attributes.isRegularFile() && !file.equals(root)) {
              return visitFileFailed(file, new IOException(file + " is not a regular file"));
            }
            queue.submit(
                attributes.size(),
                listener -> {
                  LocalFiles.checkEncoding(file);
                  uploadFile(file.toString(), mapPath(file), listener);
                });
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) {
            queue.reportError(error);
            return FileVisitResult.CONTINUE;
          }

          private RemotePath mapPath(Path localPath) {
            return destination.resolve(root.relativize(localPath).toString());
          }
        });
  }

  private void uploadFile(String source, RemotePath destination, IoConsumer<Integer> listener)
      throws IOException {
    try (InputStream input = Streams.openLocalInput(source)) {
      RemoteFiles.writeFile(
          destination,
          createOptions,
          trash,
          output -> {
            Streams.copy(input, output, listener);
            if (!Streams.isRegularFile(source)) {
              GroupSignalProbe.checkNoSignal();
            }
          });
    }
  }
}
