package io.chainfs.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.CommandRunner;
import io.chainfs.transport.netty.LoopbackFixture;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Storage nodes with host names, which only the metadata member and the reader can look up. A hosts
 * file replaces the name service of each JVM.
 */
@Timeout(300)
class NameServiceIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final List<CommandRunner.Execution> processes = new ArrayList<>();

  @TempDir Path directory;
  private String metadataAddress;

  @BeforeEach
  void startMetadata() throws IOException {
    metadataAddress = LoopbackFixture.reserveAddress(2);
    Files.writeString(directory.resolve("empty"), "");
    Files.writeString(directory.resolve("hosts"), "");
    Path configuration =
        Files.write(
            directory.resolve("metadata.properties"),
            List.of(
                "metadata.addresses=" + metadataAddress,
                "listen.address=" + metadataAddress,
                "metadata.directory=" + directory.resolve("metadata"),
                "repair.delay=1s"));
    createRunner("hosts").expectSuccess("metadata", "--config", configuration, "--format");
    processes.add(createRunner("hosts").startCommand("metadata", "--config", configuration));
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(CommandRunner.Execution::close);
  }

  @Test
  void writesRebuildsAndRepairsNeedNoLookup() throws IOException {
    String records = "127.0.0.1 node-0.test node-1.test node-2.test node-3.test";
    Files.writeString(directory.resolve("hosts"), records);
    Files.writeString(directory.resolve("reader"), records);
    List<StorageProcess> nodes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      nodes.add(startStorage("node-" + index, "127.0.0.1", LoopbackFixture.findFreeAddress()));
    }
    for (StorageProcess node : nodes) {
      awaitReadiness(node);
    }
    CommandRunner client = createRunner("empty");
    Path localFile = Files.writeString(directory.resolve("closed"), "closed\n");
    client.expectSuccess("put", "--set", "client.write.timeout=30s", localFile, "/closed");
    try (CommandRunner.Execution writer = client.startCommand("append", "/log")) {
      writer.writeInput("first\n");
      assertThat(Polling.waitUntil(TIMEOUT, () -> readFile("/log").equals("first\n"))).isTrue();
      awaitReadiness(startStorage("node-3", "127.0.0.1", LoopbackFixture.findFreeAddress()));

      Files.writeString(directory.resolve("hosts"), "");
      nodes.get(0).execution().close();
      writer.writeInput("second\n");
      assertThat(writer.awaitResult().exitCode()).isZero();
    }
    assertThat(Polling.waitUntil(TIMEOUT, () -> client.runCommand("fsck", "/").exitCode() == 0))
        .isTrue();

    nodes.forEach(node -> node.execution().close());
    assertThat(readFile("/closed") + readFile("/log")).isEqualTo("closed\nfirst\nsecond\n");
  }

  @Test
  void movedNodeIsReadyOnceTheLeaderReachesIt() throws Exception {
    String address = LoopbackFixture.findFreeAddress();
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 node.test");
    StorageProcess original = startStorage("node", "127.0.0.1", address);
    awaitReadiness(original);
    original.execution().close();

    StorageProcess moved = startStorage("node", "127.0.0.2", address);
    assertThat(Polling.waitUntil(TIMEOUT, () -> countRegistrations() == 2)).isTrue();
    assertThat(Polling.waitUntil(Duration.ofSeconds(3), () -> isReady(moved))).isFalse();

    Files.writeString(directory.resolve("hosts"), "127.0.0.2 node.test");
    awaitReadiness(moved);
  }

  private record StorageProcess(CommandRunner.Execution execution, String httpAddress) {}

  /** Uses the port of {@code reservedAddress}. */
  private StorageProcess startStorage(String name, String ipAddress, String reservedAddress)
      throws IOException {
    String port = reservedAddress.substring(reservedAddress.indexOf(':'));
    String httpAddress = LoopbackFixture.findFreeAddress();
    Path configuration =
        Files.write(
            directory.resolve(name + ".properties"),
            List.of(
                "metadata.addresses=" + metadataAddress,
                "listen.address=" + ipAddress + port,
                "advertised.address=" + name + ".test" + port,
                "http.address=" + httpAddress,
                "node.host=" + name,
                "storage.journal.size=8MiB",
                "storage.data.directories=" + Files.createDirectories(directory.resolve(name))));
    CommandRunner.Execution execution =
        createRunner("empty").startCommand("storage", "--config", configuration);
    processes.add(execution);
    return new StorageProcess(execution, httpAddress);
  }

  private CommandRunner createRunner(String hostsFileName) {
    return new CommandRunner(
        Map.of(
            "CHAINFS_URI",
            "chainfs://" + metadataAddress,
            "CHAINFS_OPTS",
            "-Xmx512m -Djdk.net.hosts.file=" + directory.resolve(hostsFileName)));
  }

  private String readFile(String path) throws IOException {
    return createRunner("reader").runCommand("cat", path).output();
  }

  private long countRegistrations() throws IOException {
    try (Stream<String> lines = Files.lines(processes.get(0).errorFile())) {
      return lines.filter(line -> line.endsWith(") registered")).count();
    }
  }

  private void awaitReadiness(StorageProcess node) throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, () -> isReady(node))).isTrue();
  }

  private boolean isReady(StorageProcess node) {
    URI uri = URI.create("http://" + node.httpAddress() + "/ready");
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.discarding())
        .handle((response, error) -> error == null && response.statusCode() == 200)
        .join();
  }
}
