package io.chainfs.cli.transfer;

import static java.util.Objects.requireNonNull;

import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.client.TrashOption;
import io.chainfs.cli.support.FileModes;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.SourceNames;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileAttributes;
import io.chainfs.client.FileStatus;
import io.chainfs.client.LengthMode;
import io.chainfs.client.error.PathNotFoundException;
import io.chainfs.client.error.PermissionDeniedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NotDirectoryException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

  @Option(
      names = {"-p", "--preserve"},
      description = "Keep modes and times, and owners and groups as far as permitted.")
  boolean preserve;

  @Mixin TrashOption trash;

  /** With --preserve, parents first. Each new entry changes the time of its directory. */
  private final Map<RemotePath, FileStatus> copiedDirectories = new LinkedHashMap<>();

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

  @Override
  void finishTransfers() throws IOException {
    List<RemotePath> directories = new ArrayList<>(copiedDirectories.keySet());
    Collections.reverse(directories);
    for (RemotePath directory : directories) {
      try {
        copyAttributes(requireNonNull(copiedDirectories.get(directory)), directory);
      } catch (PermissionDeniedException | PathNotFoundException e) {
        reportError(e);
      }
    }
  }

  private List<String> getSources() {
    return arguments.subList(0, arguments.size() - 1);
  }

  private void submitTree(RemotePath root, RemotePath destination, TransferQueue queue)
      throws IOException {
    if (root.contains(destination)) {
      throw new IOException("cannot copy %s into itself: %s".formatted(root, destination));
    }
    Map<RemotePath, String> groupsByDirectory = new HashMap<>();
    groupsByDirectory.put(destination.getParent(), findInheritedGroup(destination.getParent()));
    root.visitWholeTree(
        queue::reportError,
        status -> {
          RemotePath target = destination.resolve(status.path().substring(root.path().length()));
          // A new entry takes its parent's group, and --preserve changes that only afterward.
          int mode =
              FileModes.applyUmask(chooseMode(status, groupsByDirectory.get(target.getParent())));
          if (status.directory()) {
            groupsByDirectory.put(target, createDirectory(status, target, mode));
            return;
          }
          CreateOptions options =
              CreateOptions.DEFAULT
                  .withOverwrite(overwrite)
                  .withMode(mode)
                  .withBlockSize(status.blockSize());
          queue.submit(
              status.open() ? Long.MAX_VALUE : status.length(),
              /* repeatable= */ true,
              listener -> copyFile(root, status, target, options, listener));
        });
  }

  private static String findInheritedGroup(RemotePath directory) throws IOException {
    Optional<FileStatus> status = directory.findStatus();
    return status.isPresent() ? status.get().group() : findInheritedGroup(directory.getParent());
  }

  /** Returns the widest mode that gives no user more access to a copy with {@code group}. */
  private static int chooseMode(FileStatus source, @Nullable String group) {
    return source.group().equals(group)
        ? source.mode()
        : FileModes.restrictForOtherGroup(source.mode());
  }

  /** Returns the group of the directory, which may have existed. */
  private String createDirectory(FileStatus source, RemotePath target, int mode)
      throws IOException {
    target.client().createDirectories(target.path(), mode | 0700);
    FileStatus created = target.client().getStatus(target.path(), LengthMode.SEALED);
    if (preserve) {
      int excessBits = created.mode() & 0077 & ~chooseMode(source, created.group());
      if (excessBits != 0) {
        // An existing directory must hide the copies from the start.
        target.client().setMode(target.path(), created.mode() & ~excessBits);
      }
      copiedDirectories.put(target, source);
    }
    return created.group();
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
          target,
          options,
          trash,
          /* keepAttributes= */ !preserve,
          output -> Streams.copy(input, output, listener));
    }
    if (preserve) {
      copyAttributes(source, target);
    }
  }

  /** As in coreutils, a user who may not set the owner or the group keeps the copy. */
  private static void copyAttributes(FileStatus source, RemotePath target) throws IOException {
    try {
      setAttributes(source, target, source.owner(), source.group());
    } catch (PermissionDeniedException ownerDenial) {
      try {
        setAttributes(source, target, null, source.group());
      } catch (PermissionDeniedException groupDenial) {
        setAttributes(source, target, null, null);
      }
    }
  }

  private static void setAttributes(
      FileStatus source, RemotePath target, @Nullable String owner, @Nullable String group)
      throws IOException {
    int mode =
        group != null
            ? source.mode()
            : chooseMode(
                source, target.client().getStatus(target.path(), LengthMode.SEALED).group());
    target
        .client()
        .setAttributes(
            target.path(),
            new FileAttributes(
                owner, group, mode, source.modificationTime(), source.accessTime(), null));
  }
}
