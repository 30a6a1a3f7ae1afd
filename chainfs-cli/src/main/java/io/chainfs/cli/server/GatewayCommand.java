package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.Logging;
import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.util.Map;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Serve WebHDFS at /webhdfs/v1 and WebSocket streams at /stream/v1.",
    footer = "  chainfs gateway --uri chainfs://127.0.0.1:7400 --listen 127.0.0.1:9870")
public final class GatewayCommand extends ClientCommand {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address to bind. Default: ${DEFAULT-VALUE}.")
  String listenAddress = "127.0.0.1:9870";

  @Option(names = "--insecure", description = "Allow a non-loopback address without TLS.")
  boolean insecure;

  @Override
  protected void runCommand() throws IOException {
    Settings settings =
        loadSettings()
            .withOverrides(Map.of(TransportSettings.INSECURE.key(), Boolean.toString(insecure)));
    Logging.configureServer(null);
    GatewayServer server = GatewayServer.start(getDefaultUri(), listenAddress, settings);
    try (Cleanup unused = Cleanup.register(server)) {
      LoggerFactory.getLogger(GatewayCommand.class)
          .info("The gateway listens on {}", listenAddress);
      server.awaitTermination();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
