package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.protocol.message.OpenFileInfo;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code admin open-files} command. */
@Command(
    name = "open-files",
    description = "List open files with their writers, the longest recent flush first.",
    footer = "  chainfs admin open-files --json")
final class OpenFilesCommand extends ClientCommand {
  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    List<OpenFileInfo> files =
        getClient().getAdmin().listOpenFiles(/* onlyRecovering= */ false).stream()
            .sorted(Comparator.comparingLong(OpenFileInfo::getMaxFlushMicros).reversed())
            .toList();
    Table table =
        new Table(
            "HOST",
            "USER",
            "LEASE_AGE",
            "STATE",
            "FLUSHES/S",
            "MEAN_MS",
            "MAX_MS",
            "CHAIN",
            "STANDBY",
            "PATH");
    for (OpenFileInfo file : files) {
      table.addRow(
          file.getHost().isEmpty() ? "-" : file.getHost(),
          file.getUser(),
          file.getLeaseAgeMillis() / 1000 + "s",
          file.getRecovering() ? "recovering" : "writing",
          formatFigure(file, file.getFlushesPerSecond()),
          formatFigure(file, file.getMeanFlushMicros() / 1e3),
          formatFigure(file, file.getMaxFlushMicros() / 1e3),
          file.getChainAddressesCount() == 0 ? "-" : String.join(",", file.getChainAddressesList()),
          formatStandby(file),
          file.getPath());
    }
    output.printReport(Map.of("files", files), table::print);
  }

  private static String formatStandby(OpenFileInfo file) {
    return switch (file.getStandbyState()) {
      case STANDBY_READY -> file.getStandbyAddress();
      case STANDBY_NOT_READY -> "not-ready";
      case STANDBY_MISSING -> "missing";
      case STANDBY_NOT_NEEDED, UNRECOGNIZED -> "-";
    };
  }

  private static String formatFigure(OpenFileInfo file, double value) {
    return file.getAwaitsReport() ? "-" : String.format(Locale.ROOT, "%.1f", value);
  }
}
