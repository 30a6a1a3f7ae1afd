package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.NodeInfo;
import io.chainfs.protocol.message.NodeState;
import io.chainfs.protocol.message.ReloadResponse;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code admin reload} command. */
@Command(
    name = "reload",
    description = "Make servers read their certificates, revocation list and rate limits again.",
    footer = {"  chainfs admin reload", "  chainfs admin reload storage-7.example.com:7410"})
final class ReloadCommand extends ClientCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int CONCURRENT_CALL_COUNT = 32;

  record Server(
      String address,
      List<String> appliedKeys,
      List<String> restartKeys,
      String certificateExpiry,
      int revokedCertificateCount,
      String error) {}

  @Parameters(
      paramLabel = "ADDRESS",
      description =
          "A server's host:port. Default: all members, and all nodes that are neither dead nor decommissioned.")
  List<String> addresses = new ArrayList<>();

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ChainFsAdmin admin = getClient().getAdmin();
    List<String> targets = addresses.isEmpty() ? listServers(admin) : addresses;
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_CALL_COUNT);
    List<CompletableFuture<Server>> calls =
        targets.stream()
            .map(
                address ->
                    CompletableFuture.supplyAsync(() -> reloadServer(admin, address), executor))
            .toList();
    executor.shutdown();
    List<Server> servers = calls.stream().map(CompletableFuture::join).toList();
    Table table =
        new Table("ADDRESS", "CERTIFICATE_EXPIRY", "REVOKED", "APPLIED", "NEEDS_RESTART", "ERROR");
    for (Server server : servers) {
      table.addRow(
          server.address(),
          formatCell(server.certificateExpiry()),
          server.revokedCertificateCount(),
          formatCell(String.join(",", server.appliedKeys())),
          formatCell(String.join(",", server.restartKeys())),
          server.error());
      if (!server.error().isEmpty()) {
        markFailed();
      }
    }
    output.printReport(Map.of("servers", servers), table::print);
  }

  private static List<String> listServers(ChainFsAdmin admin) throws IOException {
    return Stream.concat(
            admin.getClusterSummary().getMemberAddressesList().stream(),
            admin.listNodes().stream()
                .filter(
                    node ->
                        node.getState() != NodeState.NODE_DEAD
                            && node.getState() != NodeState.NODE_DECOMMISSIONED)
                .map(NodeInfo::getAddress))
        .toList();
  }

  private static Server reloadServer(ChainFsAdmin admin, String address) {
    try {
      ReloadResponse response =
          admin.callServer(address, AdminMethods.RELOAD, Empty.getDefaultInstance(), TIMEOUT);
      long expiryMillis = response.getCertificateExpiryMillis();
      return new Server(
          address,
          List.copyOf(response.getAppliedKeysList()),
          List.copyOf(response.getRestartKeysList()),
          expiryMillis == 0 ? "" : Instant.ofEpochMilli(expiryMillis).toString(),
          response.getRevokedCertificateCount(),
          "");
    } catch (IOException e) {
      return new Server(address, List.of(), List.of(), "", 0, ErrorReporter.describeError(e));
    }
  }

  private static String formatCell(String text) {
    return text.isEmpty() ? "-" : text;
  }
}
