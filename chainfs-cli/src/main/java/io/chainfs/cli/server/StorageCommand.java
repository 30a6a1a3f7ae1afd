package io.chainfs.cli.server;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.config.Settings;
import io.chainfs.storage.server.StorageServer;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The {@code storage} command. */
@Command(
    name = "storage",
    description = "Run one storage node in the foreground. SIGTERM drains it.",
    footer = "  chainfs storage --config storage.properties --set node.rack=rack-2")
public final class StorageCommand extends ServerCommand {
  public StorageCommand() {
    super(ServerRole.STORAGE);
  }

  @Override
  void runServer(Settings settings) throws IOException, InterruptedException {
    StorageServer server = StorageServer.start(settings);
    try (Cleanup unused = Cleanup.registerServer("storage node", server::close)) {
      server.awaitTermination();
    }
  }
}
