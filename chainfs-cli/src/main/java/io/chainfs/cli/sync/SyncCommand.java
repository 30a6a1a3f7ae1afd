package io.chainfs.cli.sync;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.client.RemotePath;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.transfer.ProgressBar;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.http.HttpEndpoint;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.Addresses;
import io.chainfs.transport.netty.NettyTransport;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code sync} command. */
@Command(
    name = "sync",
    description = "Mirror the content of a directory, within a cluster or to another one.",
    footer = {
      "  chainfs sync --dry-run --delete /logs chainfs://backup/logs",
      "  chainfs sync --follow --metrics-listen 127.0.0.1:9880 /logs chainfs://backup/logs"
    })
public final class SyncCommand extends ClientCommand {
  private static final Setting<Duration> RESCAN_INTERVAL =
      Setting.ofDuration("--rescan-interval", "1m", "").withRange("100ms", "30d");

  @Parameters(index = "0", paramLabel = "SOURCE", description = "A directory.")
  String sourceArgument;

  @Parameters(index = "1", paramLabel = "DESTINATION", description = "It is created if absent.")
  String destinationArgument;

  @Mixin SyncOptions options;

  @Option(names = "--snapshot", paramLabel = "NAME", description = "Copy this snapshot of SOURCE.")
  @Nullable String snapshotName;

  @Option(
      names = "--rescan-interval",
      paramLabel = "DURATION",
      description =
          "With --follow, how often both trees are listed, which finds changed attributes. Default: ${DEFAULT-VALUE}.")
  String rescanInterval = RESCAN_INTERVAL.defaultText();

  @Option(
      names = "--metrics-listen",
      paramLabel = "HOST:PORT",
      description = "With --follow, serve /metrics over plain HTTP. They contain no names.")
  String metricsAddress = "";

  @Option(names = "--insecure", description = "Allow a non-loopback metrics address.")
  boolean insecure;

  @Option(
      names = {"-v", "--verbose"},
      description = "Print each change.")
  boolean verbose;

  @Option(
      names = {"-q", "--quiet"},
      description = "Show no progress on a terminal.")
  boolean quiet;

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    checkOptions();
    Duration interval = RESCAN_INTERVAL.parse(rescanInterval);
    RemotePath source = parsePath(sourceArgument);
    RemotePath destination = parsePath(destinationArgument);
    ProgressBar progress =
        ProgressBar.createOnTerminal(getErrorWriter(), !quiet && !options.dryRun);
    SyncReport report =
        new SyncReport(
            progress,
            line -> {
              if (verbose || options.dryRun) {
                progress.printMessage(() -> output.printTextLine(line));
              }
            });
    TreeSync sync =
        new TreeSync(
            source,
            snapshotName == null ? source : source.resolve(".snapshot/" + snapshotName),
            destination,
            options,
            report,
            error -> progress.printMessage(() -> reportError(error)));
    try (Cleanup unused = Cleanup.register(sync)) {
      if (options.follow) {
        followSource(sync, report, interval);
      } else {
        sync.syncOnce();
      }
    } finally {
      progress.finish();
    }
    SyncReport.Summary summary = report.createSummary(sync.getFailedPathCount());
    output.printReport(
        summary,
        writer -> writer.println(summary.formatText() + (options.dryRun ? " (dry run)" : "")));
  }

  private void checkOptions() {
    if (options.follow && (options.dryRun || snapshotName != null)) {
      throw createUsageError("--follow excludes --dry-run and --snapshot");
    }
    if (!options.follow && !metricsAddress.isEmpty()) {
      throw createUsageError("--metrics-listen needs --follow");
    }
    if (snapshotName != null && (snapshotName.isEmpty() || snapshotName.contains("/"))) {
      throw createUsageError("invalid snapshot name '" + snapshotName + "'");
    }
  }

  private void followSource(TreeSync sync, SyncReport report, Duration interval)
      throws IOException {
    Addresses.disableJvmCache();
    Settings settings =
        Settings.of(
            Map.of(
                TransportSettings.HTTP_ADDRESS.key(),
                metricsAddress,
                TransportSettings.INSECURE.key(),
                Boolean.toString(insecure)));
    try (NettyTransport transport =
            NettyTransport.create(
                "sync-metrics",
                1,
                error ->
                    LoggerFactory.getLogger(SyncCommand.class).error("Metrics failed", error));
        HttpEndpoint endpoint = HttpEndpoint.start(settings, transport, () -> true)) {
      MeterRegistry meters = endpoint.getMeterRegistry();
      Gauge.builder("chainfs.sync.lag.seconds", sync::getLagSeconds).register(meters);
      Gauge.builder("chainfs.sync.open.logs", sync::getOpenLogCount).register(meters);
      Gauge.builder("chainfs.sync.failed.paths", sync::getFailedPathCount).register(meters);
      FunctionCounter.builder("chainfs.sync.copied.bytes", report, SyncReport::getCopiedBytes)
          .register(meters);
      sync.followSource(interval);
    }
  }
}
