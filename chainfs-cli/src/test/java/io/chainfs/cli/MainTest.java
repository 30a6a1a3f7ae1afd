package io.chainfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.config.Settings;
import io.chainfs.protocol.AdminMethods;
import io.chainfs.protocol.GroupMethods;
import io.chainfs.protocol.message.ClusterSummary;
import io.chainfs.protocol.message.Empty;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.transport.Network;
import io.chainfs.transport.netty.LoopbackFixture;
import io.chainfs.transport.rpc.RpcServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MainTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  static Stream<String> listCommandNames() {
    return listSubcommands(Main.createCommandLine(""))
        .map(command -> command.getCommandSpec().qualifiedName().substring("chainfs ".length()));
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void everyCommandHasHelpAndIsDocumented(String name) throws IOException {
    assertThat(runCommand(name + " --help")).isZero();

    assertThat(output.toString()).contains("Usage: chainfs " + name);
    assertThat(Files.readString(Path.of("../docs/use/cli.md")))
        .contains("`" + name.replaceFirst("^(bench|chaos) .*", "$1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster status --directory=~/data",
        "metadata --print-config --set=metadata.directory=~/data"
      })
  void unexpandedTildeIsRefused(String command) {
    assertThat(runCommand(command)).isEqualTo(2);
    assertThat(errorOutput.toString()).contains("~ is not expanded").hasLineCount(1);
  }

  @Test
  void replaceMemberOutlastsTheMetadataTimeout() throws IOException {
    try (LoopbackFixture fixture = new LoopbackFixture("auto")) {
      Network network = fixture.getTransport().createNetwork(Settings.empty());
      RpcServer leader = new RpcServer(network.getEventLoop());
      leader.setClusterUuid(() -> "uuid");
      leader.register(
          GroupMethods.GET_MEMBER_STATUS,
          (peer, request) ->
              CompletableFuture.completedFuture(
                  MemberStatus.newBuilder().setClusterUuid("uuid").build()));
      leader.register(
          AdminMethods.GET_CLUSTER_SUMMARY,
          (peer, request) ->
              CompletableFuture.completedFuture(ClusterSummary.getDefaultInstance()));
      leader.register(
          GroupMethods.REPLACE_MEMBER,
          (peer, request) ->
              network
                  .getEventLoop()
                  .sleep(Duration.ofSeconds(4))
                  .thenApply(elapsed -> Empty.getDefaultInstance()));
      String address = LoopbackFixture.findFreeAddress();
      network.listen(address, leader::accept);

      assertThat(
              runCommand(
                  "admin replace-member --add %s --set client.metadata.timeout=3s --uri chainfs://%s"
                      .formatted(address, address)))
          .isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "clutser | did you mean 'cluster'",
        "admin | Missing required subcommand",
        "ls --uri= / | no cluster specified",
        "ls logs | invalid path 'logs'",
        "ls hdfs://127.0.0.1:1/logs | expected chainfs://host:port",
        "ls chainfs://127.0.0.1/logs | expected chainfs://host:port, or a name",
        "chmod u+x /a | invalid mode 'u+x'",
        "tail -n +5 /a | expected an unsigned integer",
        "storage --set storage.journal.size=8MB | invalid value '8MB' for storage.journal.size",
        "metadata --set block.bytes=1 | unknown configuration key 'block.bytes'",
        "cluster start -d target/unused --storage-nodes 2 | expected 3 to 4000"
      })
  void usageErrorIsOneLineThatNamesTheCause(String arguments, String expectedMessage) {
    assertThat(runCommand(arguments)).isEqualTo(2);

    assertThat(errorOutput.toString()).contains(expectedMessage).hasLineCount(1);
    assertThat(output.toString()).isEmpty();
  }

  @Test
  void errorMessageEscapesControlCharacters() {
    runCommand("ls a\nb\033[2J");

    assertThat(errorOutput.toString()).contains("a\\x0ab\\x1b[2J").hasLineCount(1);
  }

  @Test
  void uriOptionMayPrecedeTheCommand() {
    assertThat(Main.moveLeadingUriOption("--uri", "chainfs://a:1", "put", "--", "-f", "/f"))
        .containsExactly("put", "--uri", "chainfs://a:1", "--", "-f", "/f");
  }

  @Test
  void completionScriptCoversNestedCommands() {
    assertThat(runCommand("completion")).isZero();

    assertThat(output.toString()).contains("recover-lease", "decommission", "--storage-nodes");
  }

  private static Stream<CommandLine> listSubcommands(CommandLine parent) {
    return parent.getSubcommands().values().stream()
        .filter(command -> !command.getCommandSpec().usageMessage().hidden())
        .flatMap(command -> Stream.concat(Stream.of(command), listSubcommands(command)));
  }

  private int runCommand(String line) {
    String[] arguments = line.split(" ", -1);
    return Main.createCommandLine(arguments[0])
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errorOutput))
        .execute(arguments);
  }
}
