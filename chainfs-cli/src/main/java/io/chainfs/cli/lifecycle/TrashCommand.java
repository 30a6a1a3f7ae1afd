package io.chainfs.cli.lifecycle;

import static java.util.Objects.requireNonNullElse;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.client.ChainFsTrash;
import io.chainfs.client.TrashEntry;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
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
        trash.restore(source.path(), trashId, requireNonNullElse(destination, source.path()));
        return;
      }
      if (trashId != 0 || destination != null) {
        throw createUsageError("--recursive excludes --id and --to");
      }
      trash.visitEntries(source.path(), entry -> restoreIfNewest(trash, entry));
      if (previousPath.isEmpty()) {
        throw new IOException("the trash has no entry at or below " + source);
      }
    }

    private void restoreIfNewest(ChainFsTrash trash, TrashEntry entry) throws IOException {
      if (entry.path().equals(previousPath)) {
        return;
      }
      previousPath = entry.path();
      try {
        trash.restore(entry.path(), entry.trashId(), entry.path());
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
