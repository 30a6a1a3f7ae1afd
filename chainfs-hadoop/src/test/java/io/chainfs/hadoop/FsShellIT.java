package io.chainfs.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.client.ChainFsClient;
import io.chainfs.config.Settings;
import io.chainfs.gateway.GatewayServer;
import io.chainfs.transport.netty.PortReservations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.util.ToolRunner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FsShellIT {
  @Test
  void copiesListsAndRemovesFiles(@TempDir Path directory) throws Exception {
    String source = Files.writeString(directory.resolve("source"), "record\n").toString();

    runShell("-mkdir", "-p", "/shell/a b");
    runShell("-put", source, "/shell/a b/données");
    runShell("-appendToFile", source, "/shell/a b/données");
    runShell("-cp", "/shell/a b/*", "/shell/copy");
    runShell("-mv", "/shell/copy", "/shell/moved");
    runShell("-chmod", "600", "/shell/moved");
    runShell("-chown", "ingest:logs", "/shell/moved");
    runShell("-get", "/shell/moved", directory.resolve("target").toString());

    assertThat(directory.resolve("target")).hasContent("record\nrecord\n");
    assertThat(runShell("-cat", "/shell/moved")).isEqualTo("record\nrecord\n");
    assertThat(runShell("-ls", "-R", "/shell"))
        .contains("/shell/a b/données")
        .containsPattern("-rw------- +3 ingest +logs +14 ");
    assertThat(runShell("-du", "-s", "/shell")).startsWith("28 ");
    runShell("-put", source, "/shell/log-10:30");
    assertThat(runShell("-cat", "/shell/log-*")).isEqualTo("record\n");
    assertThat(runShell("-ls", "/shell")).contains("/shell/log-10:30");
    assertThat(runShell("-df", "/")).contains("chainfs://");

    runShell("-rm", "-r", "/shell/*");
    assertThat(runShell("-ls", "/shell")).isEmpty();
    // The WebHDFS client of later tests cannot list this name.
    runShell("-rm", "-f", "-skipTrash", "/shell/log-10:30");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void removeUsesTheTrashOfTheCluster(int intervalMinutes) throws Exception {
    String directory = "/trashed-" + intervalMinutes;
    try (ChainFsClient client = ChainFsClient.connect(SharedCluster.CLUSTER.getUri())) {
      client.create(directory + "/kept/file").close();
      client.create(directory + "/skipped").close();
      runShell("-Dfs.trash.interval=" + intervalMinutes, "-rm", "-r", directory + "/kept");
      runShell("-rm", "-skipTrash", directory + "/skipped");

      assertThat(listTrash(client, directory)).containsExactly(directory + "/kept");
      assertThat(runShell("-ls", directory)).isEmpty();
      client.getTrash().restore(directory + "/kept");
      assertThat(runShell("-ls", "-R", directory)).contains("/kept/file");
      client.delete(directory, true);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chainfs", "webhdfs"})
  void immediateExpungePurgesOnlyTheEntriesOfItsUser(String scheme) throws Exception {
    String directory = "/expunged-" + scheme;
    URI clusterUri = SharedCluster.CLUSTER.getUri();
    try (ChainFsClient other = ChainFsClient.connect(clusterUri, Map.of("security.user", "other"));
        PortReservations ports = new PortReservations()) {
      other.create(directory + "/own").close();
      other.create(directory + "/other").close();
      other.getTrash().delete(directory + "/other", false);
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      String uri = scheme.equals("webhdfs") ? "webhdfs://" + address : clusterUri.toString();
      try (GatewayServer unused =
          GatewayServer.start(clusterUri.toString(), address, Settings.empty())) {
        runShell("-rm", uri + directory + "/own");
        runShell("-expunge", "-fs", uri);
        assertThat(listTrash(other, directory)).hasSize(2);
        runShell("-expunge", "-immediate", "-fs", uri);
        assertThat(listTrash(other, directory)).containsExactly(directory + "/other");
      }
      other.delete(directory);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"chainfs", "webhdfs"})
  void overwriteAndDeletionKeepAnOpenLogInTheTrash(String scheme, @TempDir Path localDirectory)
      throws Exception {
    String source = Files.writeString(localDirectory.resolve("source"), "new").toString();
    String directory = "/live-" + scheme;
    URI clusterUri = SharedCluster.CLUSTER.getUri();
    try (ChainFsClient client = ChainFsClient.connect(clusterUri);
        PortReservations ports = new PortReservations()) {
      for (String name : List.of("/log", "/tree/log")) {
        OutputStream log = client.create(directory + name);
        log.write(1);
        log.flush();
      }
      String address = "127.0.0.1:" + ports.reserveNonEphemeralPorts(1);
      String uri = scheme.equals("webhdfs") ? "webhdfs://" + address : clusterUri.toString();
      try (GatewayServer unused =
          GatewayServer.start(clusterUri.toString(), address, Settings.empty())) {
        runShell("-put", "-f", source, uri + directory + "/log");
        runShell("-rm", "-r", "-skipTrash", uri + directory + "/tree", uri + directory + "/log");
      }

      assertThat(listTrash(client, directory))
          .containsExactly(directory + "/log", directory + "/tree");
      client.getTrash().restore(directory + "/log");
      assertThat(client.getStatus(directory + "/log").length()).isOne();
      client.delete(directory, true);
    }
  }

  private static List<String> listTrash(ChainFsClient client, String directory) throws IOException {
    List<String> paths = new ArrayList<>();
    client.getTrash().visitEntries(directory, entry -> paths.add(entry.path()));
    return paths;
  }

  private static String runShell(String... arguments) throws Exception {
    PrintStream originalOutput = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      assertThat(ToolRunner.run(SharedCluster.createConfiguration(), new FsShell(), arguments))
          .as("exit status of %s", List.of(arguments))
          .isZero();
    } finally {
      System.setOut(originalOutput);
    }
    return output.toString(UTF_8);
  }
}
