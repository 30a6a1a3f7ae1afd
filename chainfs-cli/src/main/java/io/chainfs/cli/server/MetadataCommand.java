package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.support.Logging;
import io.chainfs.config.Settings;
import io.chainfs.metadata.server.MetadataServer;
import io.chainfs.metadata.warmup.WarmUp;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The {@code metadata} command. */
@Command(
    name = "metadata",
    description = "Run one metadata member in the foreground.",
    footer = {
      "  chainfs metadata --config metadata.properties --format",
      "  chainfs metadata --config metadata.properties",
      "  chainfs metadata --config metadata.properties --restore backup --storage-nodes nodes.txt"
    })
public final class MetadataCommand extends ServerCommand {
  /** A warm-up waits for an idle member, so that it does not compete with a restart's writers. */
  private static final Duration MAX_WARM_UP_DELAY = Duration.ofSeconds(30);

  private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(100);

  /** With fewer, the compilers of a long warm-up would delay the member's own work. */
  private static final int MIN_LONG_WARM_UP_PROCESSOR_COUNT = 4;

  @Option(
      names = "--format",
      description =
          "Initialize the directory as a member of a new group, then exit. Use it only to create a cluster, and for the other members in a restore.")
  boolean format;

  @Mixin RestoreOptions restore;

  public MetadataCommand() {
    super(ServerRole.METADATA);
  }

  @Override
  void runServer(Settings settings) throws IOException, InterruptedException {
    if (restore.isRequested()) {
      if (format) {
        throw new ParameterException(
            spec.commandLine(), "--format and --restore are mutually exclusive");
      }
      Logging.disableAuditLog();
      restore.runRestore(settings, spec.commandLine());
      return;
    }
    if (format) {
      MetadataServer.format(settings);
      return;
    }
    MetadataServer server = MetadataServer.start(settings);
    try (Cleanup unused = Cleanup.registerServer("metadata member", server::close)) {
      Thread warmUp = new Thread(() -> runWarmUp(settings, server), "warm-up");
      warmUp.setDaemon(true);
      warmUp.start();
      server.awaitTermination();
    }
  }

  /** Never fails, because the member also works without a warm-up. */
  private static void runWarmUp(Settings settings, MetadataServer server) {
    long deadlineNanos = System.nanoTime() + MAX_WARM_UP_DELAY.toNanos();
    while (!server.isIdle() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(IDLE_POLL_INTERVAL.toNanos());
    }
    boolean hasSpareProcessors =
        Runtime.getRuntime().availableProcessors() >= MIN_LONG_WARM_UP_PROCESSOR_COUNT;
    Logger logger = LoggerFactory.getLogger(WarmUp.class);
    Runnable unmute = Logging.muteThreads(WarmUp.THREAD_NAME);
    long startNanos = System.nanoTime();
    try {
      int changeCount = WarmUp.runWorkload(settings, () -> hasSpareProcessors && server.isIdle());
      logger.info(
          "Warmed up with chainChanges={} in durationMillis={}",
          changeCount,
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    } catch (IOException | RuntimeException e) {
      logger.warn(
          "The warm-up did not finish, so the first chain changes may be slow: {}", e.toString());
    } finally {
      unmute.run();
    }
  }
}
