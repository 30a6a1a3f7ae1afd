package io.chainfs.cli.lifecycle;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsSnapshots;
import io.chainfs.client.Snapshot;
import io.chainfs.config.Setting;
import io.chainfs.config.Units;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code snapshot} commands. */
@Command(
    name = "snapshot",
    description = "Keep read-only versions of a directory at PATH/.snapshot/NAME.",
    footer = {
      "  chainfs snapshot create /data before-upgrade",
      "  chainfs cp -p /data/.snapshot/before-upgrade/table /data/"
    },
    subcommands = {
      SnapshotCommand.CreateSnapshot.class,
      SnapshotCommand.DeleteSnapshot.class,
      SnapshotCommand.ListSnapshots.class,
      SnapshotCommand.SetSchedule.class
    })
public final class SnapshotCommand {
  /** The base of the commands that name one snapshot. */
  abstract static class NamedSnapshotCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "PATH", description = "The directory.")
    String path;

    @Parameters(index = "1", paramLabel = "NAME", description = "The snapshot.")
    String name;
  }

  @Command(
      name = "create",
      description = "Create a snapshot with every flushed byte, and print its path.",
      footer = "  chainfs snapshot create /data before-upgrade")
  static final class CreateSnapshot extends NamedSnapshotCommand {
    @Mixin OutputOptions output;

    @Override
    protected void runCommand() throws IOException {
      RemotePath directory = parsePath(path);
      String snapshotPath = directory.client().getSnapshots().create(directory.path(), name);
      output.printReport(
          Map.of("path", snapshotPath), unused -> output.printTextLine(snapshotPath));
    }
  }

  @Command(
      name = "delete",
      description = "Delete a snapshot, and free what only it keeps.",
      footer = "  chainfs snapshot delete /data before-upgrade")
  static final class DeleteSnapshot extends NamedSnapshotCommand {
    @Override
    protected void runCommand() throws IOException {
      RemotePath directory = parsePath(path);
      directory.client().getSnapshots().delete(directory.path(), name);
    }
  }

  @Command(
      name = "list",
      description = "List a directory's snapshots, oldest first, and its schedule.",
      footer = "  chainfs snapshot list /data")
  static final class ListSnapshots extends DirectoryCommand {
    record Report(
        List<Snapshot> snapshots, @Nullable Long intervalMillis, @Nullable Integer keepCount) {}

    @Mixin OutputOptions output;

    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      List<Snapshot> snapshots = client.getSnapshots().list(path);
      Optional<ChainFsSnapshots.Schedule> schedule = client.getSnapshots().getSchedule(path);
      Table table = new Table("NAME", "CREATED", "FILES", "LENGTH", "RETAINED");
      for (Snapshot snapshot : snapshots) {
        table.addRow(
            snapshot.name(),
            snapshot.creationTime().truncatedTo(ChronoUnit.SECONDS),
            snapshot.fileCount(),
            Units.formatSize(snapshot.length()),
            Units.formatSize(snapshot.retainedBytes()));
      }
      output.printReport(
          new Report(
              snapshots,
              schedule.map(each -> each.interval().toMillis()).orElse(null),
              schedule.map(ChainFsSnapshots.Schedule::keepCount).orElse(null)),
          writer -> {
            table.print(writer);
            schedule.ifPresent(
                each ->
                    writer.println(
                        "Schedule: --every "
                            + RetentionCommand.GetPolicy.formatAge(each.interval())
                            + " --keep "
                            + each.keepCount()));
          });
    }
  }

  @Command(
      name = "schedule",
      description = "Create snapshots periodically, and keep the last ones.",
      footer = {
        "  chainfs snapshot schedule --every 1h --keep 24 /data",
        "  chainfs snapshot schedule --clear /data"
      })
  static final class SetSchedule extends DirectoryCommand {
    private static final Setting<Duration> INTERVAL =
        Setting.ofRetention("--every", "1h", "").withRange("1s", "36500d");

    @Option(names = "--every", paramLabel = "DURATION", description = "The interval.")
    @Nullable String interval;

    @Option(
        names = "--keep",
        paramLabel = "COUNT",
        description = "How many scheduled snapshots to keep, up to 1000.")
    @Nullable Integer keepCount;

    @Option(names = "--clear", description = "Remove the schedule, and keep its snapshots.")
    boolean clear;

    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      if (clear && interval == null && keepCount == null) {
        client.getSnapshots().setSchedule(path, null);
      } else if (!clear && interval != null && keepCount != null) {
        client
            .getSnapshots()
            .setSchedule(path, new ChainFsSnapshots.Schedule(INTERVAL.parse(interval), keepCount));
      } else {
        throw createUsageError("expected both --every and --keep, or only --clear");
      }
    }
  }
}
