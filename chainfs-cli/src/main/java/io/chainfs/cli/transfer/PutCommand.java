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
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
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
          Long.MAX_VALUE,
          /* repeatable= */ false,
          listener -> uploadStandardInput(destination, listener));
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
    new LocalTreeWalk(
            root,
            queue::reportError,
            (path, attributes) -> {
              RemotePath target = destination.resolve(root.relativize(path).toString());
              if (attributes.isDirectory()) {
                int mode = LocalFiles.limitMode(FileModes.DEFAULT_DIRECTORY_MODE, path);
                if (path.equals(root)) {
                  // The missing ancestors of the destination are no copies.
                  target
                      .client()
                      .createDirectories(
                          target.getParent().path(), FileModes.DEFAULT_DIRECTORY_MODE);
                }
                target.client().createDirectories(target.path(), mode);
              } else {
                queue.submit(
                    attributes.size(),
                    attributes.isRegularFile(),
                    listener -> uploadEntry(path, attributes, target, listener));
              }
            })
        .visitTree();
  }

  private void uploadEntry(
      Path file, BasicFileAttributes listed, RemotePath destination, IoConsumer<Integer> listener)
      throws IOException {
    LocalFiles.checkEncoding(file);
    try (InputStream input = Streams.openLocalInput(file.toString())) {
      CreateOptions options = createOptions;
      if (listed.isRegularFile()) {
        if (!Objects.equals(
            listed.fileKey(), Files.readAttributes(file, BasicFileAttributes.class).fileKey())) {
          throw LocalTreeWalk.createReplacedError(file);
        }
        options = options.withMode(LocalFiles.limitMode(options.mode(), file));
      }
      uploadContent(file.toString(), input, destination, options, listener);
    }
  }

  private void uploadStandardInput(RemotePath destination, IoConsumer<Integer> listener)
      throws IOException {
    try (InputStream input = Streams.openLocalInput(Streams.STANDARD_STREAM)) {
      uploadContent(Streams.STANDARD_STREAM, input, destination, createOptions, listener);
    }
  }

  private void uploadContent(
      String source,
      InputStream input,
      RemotePath destination,
      CreateOptions options,
      IoConsumer<Integer> listener)
      throws IOException {
    RemoteFiles.writeFile(
        destination,
        options,
        trash,
        /* keepAttributes= */ true,
        output -> {
          Streams.copy(input, output, listener);
          if (!Streams.isRegularFile(source)) {
            GroupSignalProbe.checkNoSignal();
          }
        });
  }
}
