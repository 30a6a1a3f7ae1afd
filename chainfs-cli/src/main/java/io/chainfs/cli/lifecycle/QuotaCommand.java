package io.chainfs.cli.lifecycle;

import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.DirectoryUsage;
import io.chainfs.client.Quota;
import io.chainfs.config.Setting;
import io.chainfs.config.Units;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code quota} commands. */
@Command(
    name = "quota",
    description = "Limit the bytes and entries below a directory.",
    footer = "  chainfs quota set /batch --bytes 500TiB --entries 10000000",
    subcommands = {
      QuotaCommand.SetQuota.class,
      QuotaCommand.GetQuota.class,
      QuotaCommand.ClearQuota.class
    })
public final class QuotaCommand {
  @Command(
      name = "set",
      description = "Set one or both limits. An omitted limit is unchanged.",
      footer = "  chainfs quota set /batch --bytes 500TiB")
  static final class SetQuota extends DirectoryCommand {
    @Option(
        names = "--bytes",
        paramLabel = "SIZE",
        description = "The sum of the file lengths, before replication.")
    @Nullable String maxBytes;

    @Option(names = "--entries", paramLabel = "COUNT", description = "Files and directories.")
    @Nullable Long maxEntries;

    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      if (maxBytes == null && maxEntries == null) {
        throw createUsageError("expected --bytes or --entries");
      }
      Quota current = client.getUsage(path).quota();
      client.setQuota(
          path,
          new Quota(
              maxBytes == null
                  ? current.maxBytes()
                  : Setting.ofSize("--bytes", "0", "").parse(maxBytes),
              maxEntries == null ? current.maxEntries() : maxEntries));
    }
  }

  @Command(
      name = "get",
      description = "Print the usage and the limits of a directory.",
      footer = "  chainfs quota get /batch --json")
  static final class GetQuota extends DirectoryCommand {
    record Report(
        String path,
        long usedBytes,
        long reservedBytes,
        long trashBytes,
        @Nullable Long maxBytes,
        long usedEntries,
        @Nullable Long maxEntries) {}

    @Mixin OutputOptions output;

    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      DirectoryUsage usage = client.getUsage(path);
      Quota quota = usage.quota();
      long entryCount = usage.fileCount() + usage.directoryCount() - 1;
      Table table =
          new Table("", "USED", "LIMIT")
              .addRow(
                  "Bytes:",
                  Units.formatSize(usage.getChargedBytes()),
                  quota.maxBytes() == null ? "none" : Units.formatSize(quota.maxBytes()))
              .addRow("  in files:", Units.formatSize(usage.length()))
              .addRow("  reserved by writers:", Units.formatSize(usage.reservedBytes()))
              .addRow("  in the trash:", Units.formatSize(usage.trashBytes()))
              .addRow("Entries:", entryCount, Objects.toString(quota.maxEntries(), "none"));
      output.printReport(
          new Report(
              path,
              usage.getChargedBytes(),
              usage.reservedBytes(),
              usage.trashBytes(),
              quota.maxBytes(),
              entryCount,
              quota.maxEntries()),
          table::print);
    }
  }

  @Command(
      name = "clear",
      description = "Remove both limits.",
      footer = "  chainfs quota clear /batch")
  static final class ClearQuota extends DirectoryCommand {
    @Override
    void runCommand(ChainFsClient client, String path) throws IOException {
      client.setQuota(path, Quota.UNLIMITED);
    }
  }
}
