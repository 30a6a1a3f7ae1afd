package io.chainfs.cli.lifecycle;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.ChainFsTrash;
import io.chainfs.client.TrashEntry;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListDirectoryRequest;
import io.chainfs.protocol.message.TrashInfo;
import io.chainfs.protocol.message.TrashSelection;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code trash} commands. */
@Command(
    name = "trash",
    description = "List, restore or purge what rm and retention have deleted.",
    footer = {"  chainfs trash list", "  chainfs trash restore /staging/job-7"},
    subcommands = {
      TrashCommand.ListEntries.class,
      TrashCommand.RestoreEntry.class,
      TrashCommand.PurgeEntries.class
    })
public final class TrashCommand {
  @Command(
      name = "list",
      description = "List ID, deletion time, user, length and original path of each entry.",
      footer = "  chainfs trash list /logs")
  static final class ListEntries extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "PATH", description = "Only entries at or below PATH.")
    String path = "/";

    @Mixin OutputOptions output;

    @Override
    protected void runCommand() throws IOException {
      RemotePath root = parsePath(path);
      output.printEntries(
          "entries",
          ListEntries::formatEntry,
          printer -> {
            root.client().getTrash().visitEntries(root.path(), printer::accept);
            return Map.of();
          });
    }

    private static String formatEntry(TrashEntry entry) {
      return "%-8d %s %-7s %-8s %12d %s%s"
          .formatted(
              entry.trashId(),
              entry.deletionTime().truncatedTo(ChronoUnit.SECONDS),
              entry.expired() ? "expired" : "deleted",
              entry.user(),
              entry.length(),
              entry.path(),
              entry.directory() ? "/" : "");
    }
  }

  @Command(
      name = "restore",
      description = "Undo the latest deletion of a path. Never replaces an existing path.",
      footer = {
        "  chainfs trash restore /data/events --to /data/events.old",
        "  chainfs trash restore -r /logs"
      })
  static final class RestoreEntry extends ClientCommand {
    @Parameters(paramLabel = "PATH", description = "The original path.")
    String path;

    @Option(names = "--id", paramLabel = "ID", description = "Select an earlier deletion of PATH.")
    long trashId;

    @Option(names = "--to", paramLabel = "PATH", description = "Restore under another path.")
    @Nullable String destination;

    @Option(
        names = {"-r", "--recursive"},
        description = "Undo all deletions at or below PATH.")
    boolean recursive;

    private String previousPath = "";

    @Override
    protected void runCommand() throws IOException {
      RemotePath source = parsePath(path);
      ChainFsTrash trash = source.client().getTrash();
      if (!recursive) {
        trash.restore(source.path(), trashId, parseDestination(source).path());
        return;
      }
      if (trashId != 0 || destination != null) {
        throw createUsageError("--recursive excludes --id and --to");
      }
      IOException ancestorError = findAncestorDeletion(source);
      if (ancestorError != null) {
        if (source.findStatus().isEmpty()) {
          // New parents would block the ancestor's restore.
          throw ancestorError;
        }
        reportError(ancestorError);
      }
      trash.visitEntries(source.path(), entry -> restoreIfNewest(trash, entry));
      if (previousPath.isEmpty()) {
        throw new IOException("the trash has no entry at or below " + source);
      }
    }

    private RemotePath parseDestination(RemotePath source) throws IOException {
      if (destination == null) {
        return source;
      }
      RemotePath parsed =
          destination.startsWith("/")
              ? new RemotePath(source.client(), destination)
              : parsePath(destination);
      if (!source.isInSameCluster(parsed)) {
        throw createUsageError("--to names another cluster");
      }
      return parsed;
    }

    /** Earlier deletions below {@code source} would otherwise pass for its whole content. */
    private static @Nullable IOException findAncestorDeletion(RemotePath source)
        throws IOException {
      long newestId =
          listDeletions(source).stream().mapToLong(TrashInfo::getTrashId).max().orElse(0);
      for (RemotePath ancestor = source.getParent();
          !ancestor.path().equals("/");
          ancestor = ancestor.getParent()) {
        for (TrashInfo entry : listDeletions(ancestor)) {
          if (entry.getTrashId() > newestId && containsDirectory(entry, source)) {
            return new IOException(
                "the deleted %s is no entry of the trash; its ancestor %s can be restored as a whole with --id %d"
                    .formatted(source, ancestor, entry.getTrashId()));
          }
        }
      }
      return null;
    }

    /** Lists the latest deletions of exactly {@code path}, with which the first page starts. */
    private static List<TrashInfo> listDeletions(RemotePath path) throws IOException {
      return path
          .client()
          .getAdmin()
          .callLeader(
              NamespaceMethods.LIST_TRASH, TrashSelection.newBuilder().setPath(path.path()).build())
          .getEntriesList()
          .stream()
          .filter(entry -> entry.getPath().equals(path.path()))
          .toList();
    }

    private static boolean containsDirectory(TrashInfo entry, RemotePath path) throws IOException {
      try {
        path.client()
            .getAdmin()
            .callLeader(
                NamespaceMethods.LIST_DIRECTORY,
                ListDirectoryRequest.newBuilder()
                    .setPath(path.path())
                    .setTrashId(entry.getTrashId())
                    .setLimit(1)
                    .build());
        return true;
      } catch (ChainFsException e) {
        if (e.getCode() != ErrorCode.FILE_NOT_FOUND && e.getCode() != ErrorCode.NOT_A_DIRECTORY) {
          throw e;
        }
        return false;
      }
    }

    private void restoreIfNewest(ChainFsTrash trash, TrashEntry entry) throws IOException {
      if (entry.path().equals(previousPath)) {
        reportError(
            new IOException(
                "an earlier deletion of %s stays in the trash; restore it with --id %d --to PATH"
                    .formatted(entry.path(), entry.trashId())));
        return;
      }
      previousPath = entry.path();
      try {
        // Without an ID, the cluster refuses a version that an ancestor's deletion supersedes.
        trash.restore(entry.path());
      } catch (UnavailableException e) {
        throw e;
      } catch (ChainFsException e) {
        reportError(e);
      }
    }
  }

  @Command(
      name = "empty",
      description = "Permanently delete the entries that 'trash list' prints.",
      footer = "  chainfs trash empty /staging")
  static final class PurgeEntries extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "PATH", description = "Only entries at or below PATH.")
    String path = "/";

    @Mixin OutputOptions output;

    @Override
    protected void runCommand() throws IOException {
      RemotePath root = parsePath(path);
      long entryCount = root.client().getTrash().purge(root.path());
      output.printReport(
          Map.of("entry_count", entryCount),
          writer -> writer.println("Purged entries: " + entryCount));
    }
  }
}
