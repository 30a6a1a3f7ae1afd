package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.Logging;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.TransportSettings;
import io.chainfs.transport.netty.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Serve WebHDFS at /webhdfs/v1, WebSocket streams at /stream/v1, and S3.",
    footer = "  chainfs gateway --uri chainfs://127.0.0.1:7400 --listen 127.0.0.1:9870")
public final class GatewayCommand extends ClientCommand {
  private static final String DEFAULT_ADDRESS = "127.0.0.1:9870";
  private static final Setting<Duration> PING_INTERVAL =
      Setting.ofDuration(
              "--ping-interval", GatewayServer.DEFAULT_PING_INTERVAL.toSeconds() + "s", "")
          .withRange("100ms", "1h");

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address of WebHDFS, streams and metrics. Default without --s3-listen: "
              + DEFAULT_ADDRESS
              + ".")
  @Nullable String listenAddress;

  @Option(
      names = "--s3-listen",
      paramLabel = "HOST:PORT",
      description = "The address of the S3 endpoint.")
  @Nullable String s3Address;

  @Option(
      names = "--s3-root",
      paramLabel = "PATH",
      description =
          "The directory whose subdirectories are the buckets. Default: ${DEFAULT-VALUE}.")
  String s3Root = "/";

  @Option(
      names = "--s3-name",
      paramLabel = "HOST",
      split = ",",
      description =
          "A host name of the S3 endpoint besides localhost and those of its certificate. Requests to its subdomains are virtual-hosted, and refused.")
  List<String> s3Names = List.of();

  @Option(names = "--insecure", description = "Allow a non-loopback address without TLS.")
  boolean insecure;

  @Option(
      names = "--ping-interval",
      paramLabel = "DURATION",
      description =
          "A stream's writer is disconnected after three unanswered pings. Default: ${DEFAULT-VALUE}.")
  String pingInterval = PING_INTERVAL.defaultText();

  @Override
  protected void runCommand() throws IOException {
    Addresses.disableJvmCache();
    Settings settings =
        loadSettings()
            .withOverrides(Map.of(TransportSettings.INSECURE.key(), Boolean.toString(insecure)));
    if (!s3Root.startsWith("/")) {
      throw createUsageError("--s3-root=" + s3Root + " is not an absolute path");
    }
    for (String name : s3Names) {
      if (!name.matches("[A-Za-z0-9_][A-Za-z0-9_.-]*")) {
        throw createUsageError("--s3-name='" + name + "' must be a host name without a port");
      }
    }
    if (listenAddress == null && s3Address == null) {
      listenAddress = DEFAULT_ADDRESS;
    }
    Logging.configureServer(null);
    GatewayServer server =
        GatewayServer.start(
            getDefaultUri(),
            listenAddress,
            s3Address,
            s3Root,
            s3Names,
            settings,
            PING_INTERVAL.parse(pingInterval));
    try (Cleanup unused = Cleanup.registerServer("gateway", server)) {
      LoggerFactory.getLogger(GatewayCommand.class)
          .info(
              "The gateway listens on {}",
              Stream.of(listenAddress, s3Address)
                  .filter(Objects::nonNull)
                  .collect(Collectors.joining(" and ")));
      server.awaitTermination();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
