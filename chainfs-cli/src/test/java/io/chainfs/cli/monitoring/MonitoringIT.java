package io.chainfs.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainfs.cli.cluster.LocalCluster;
import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.support.Polling;
import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP endpoints of real servers. */
@Timeout(180)
class MonitoringIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A killed node must stay unreachable, not dead, while a browser renders the page. */
  @RegisterExtension
  static final ClusterFixture CLUSTER =
      new ClusterFixture(
          4,
          3,
          Map.of("storage-0:node.rack", "<u>rack", "lease.timeout", "12s", "repair.delay", "600s"));

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final LocalCluster cluster = CLUSTER.getCluster();

  @Test
  void metricsReflectWrites() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream output = client.create("/metrics")) {
      output.write(new byte[100_000]);
      output.flush();

      for (String address : client.getBlockLocations("/metrics").get(0).addresses()) {
        LocalNode node = CLUSTER.getNodeByAddress(address);
        // A node updates this counter once per heartbeat.
        awaitCondition(
            "bytes received by " + node,
            () -> readMetric(node, "chainfs_storage_received_bytes_total") >= 100_000);
      }
      LocalNode leader = cluster.findLeader().orElseThrow();
      awaitCondition("an open file", () -> readMetric(leader, "chainfs_leader_open_files") >= 1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "../docs/operate/monitoring.md",
        "src/distribution/monitoring/alerts.yml",
        "src/distribution/monitoring/grafana-dashboard.json"
      })
  void fileNamesOnlyExportedMetrics(Path file) throws IOException {
    LocalNode leader = cluster.findLeader().orElseThrow();
    awaitCondition("the leader's gauges", () -> readMetric(leader, "chainfs_leader_files") >= 0);
    String exported =
        fetchPage(leader, "/metrics").body()
            + fetchPage(cluster.getNode("storage-0"), "/metrics").body();

    List<String> documentedNames =
        Pattern.compile("chainfs_(leader|metadata|raft|storage)_\\w+")
            .matcher(Files.readString(file))
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(documentedNames)
        .isNotEmpty()
        .isSubsetOf(exported.lines().map(line -> line.split("[ {]", 2)[0]).distinct().toList());
  }

  @Test
  void clientOfTheHttpPortIsToldWhichPortToUse() {
    URI uri = URI.create("chainfs://" + cluster.getNode("metadata-0").getHttpAddress());

    assertThatThrownBy(
            () -> {
              try (ChainFsClient client = ChainFsClient.connect(uri)) {
                client.getStatus("/");
              }
            })
        .hasMessageContaining("the port serves HTTP");
  }

  @Test
  void serversWithoutQuorumAreHealthyButNotReady() throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      awaitReadiness(node);
    }
    cluster.kill();
    List<LocalNode> nodes = List.of(cluster.getNode("metadata-0"), cluster.getNode("storage-0"));

    for (LocalNode node : nodes) {
      cluster.startNode(node);
      cluster.awaitListening(node);
      assertThat(fetchPage(node, "/health").statusCode()).as("%s", node).isEqualTo(200);
      assertThat(fetchPage(node, "/ready").statusCode()).as("%s", node).isEqualTo(503);
    }

    cluster.start();
    for (LocalNode node : nodes) {
      awaitReadiness(node);
    }
  }

  @Test
  void browserShowsMarkupInNamesAsText(@TempDir Path workDirectory) throws Exception {
    Optional<Browser> browser = Browser.find();
    assumeTrue(browser.isPresent(), "no chromium on PATH; set -Dchainfs.browser=EXECUTABLE");
    String path = "/<img src=x onerror=\"document.body.remove()\">&amp; é<script>";
    String killedAddress;
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream output = client.create(path)) {
      output.write(1);
      output.flush();
      killedAddress = client.getBlockLocations(path).get(0).addresses().get(0);
      CLUSTER.getNodeByAddress(killedAddress).kill();
      output.write(2);
      output.flush();
    }
    LocalNode leader = cluster.findLeader().orElseThrow();
    awaitCondition(
        "an unreachable node",
        () ->
            readMetric(leader, "chainfs_leader_nodes{state=\"unreachable\"}") == 1
                && fetchPage(leader, "/").body().contains("1 unreachable storage node"));
    // That report may predate the rebuild.
    awaitCondition("the log's recovery", () -> fetchPage(leader, "/").body().contains("onerror"));

    String document =
        browser
            .orElseThrow()
            .renderPage(
                "http://" + leader.getHttpAddress(),
                1280,
                Path.of("target/status-page.png"),
                workDirectory);

    assertThat(document)
        .contains(
            ">/&lt;img src=x onerror=\"document.body.remove()\"&gt;&amp;amp; é&lt;script&gt;</td>",
            "&lt;u&gt;rack",
            killedAddress + ": unreachable",
            "Missing blocks")
        .doesNotContain("<img", "<script>", "<u>", "<link");
  }

  @Test
  void openPageFindsAWriterAndKeepsItsContent(@TempDir Path workDirectory) throws Exception {
    Optional<Browser> browser = Browser.find();
    assumeTrue(browser.isPresent(), "no chromium on PATH; set -Dchainfs.browser=EXECUTABLE");
    LocalNode member = cluster.getNode("metadata-1");
    try (BrowserTab tab =
        new BrowserTab(browser.orElseThrow(), "http://" + member.getHttpAddress(), workDirectory)) {
      assertThat(tab.awaitText("Reachable capacity"))
          .contains(cluster.getNode("storage-3").getAddress());

      try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
          OutputStream output = client.create("/a b&c\u202E")) {
        output.write(1);
        output.flush();
        tab.evaluateScript(
            "document.forms[0].file.value = '/a b&c\\u202e'; document.forms[0].submit()");
        assertThat(tab.awaitText("Writer\n")).contains("/a b&c\\u202e", "Chain");
        tab.evaluateScript("getSelection().selectAllChildren(document.querySelector('td'))");
      }

      tab.awaitText("Updates are paused");
      awaitCondition(
          "an age beyond that of any current report",
          () ->
              tab.evaluateScript("document.getElementById('age').textContent > 8").equals("true"));
      assertThat(tab.evaluateScript("getSelection().toString()")).isEqualTo("/a b&c\\u202e");
      tab.evaluateScript("getSelection().empty()");
      tab.awaitText("is not an open file");
      member.kill();
      assertThat(tab.awaitText("This member has not answered")).contains("Metadata members");
    }
  }

  @Test
  void followerShowsWritersAndHealthAcrossAFailover(@TempDir Path workDirectory) throws Exception {
    LocalNode leader = cluster.findLeader().orElseThrow();
    List<LocalNode> followers =
        cluster.getNodes(ServerRole.METADATA).stream()
            .filter(node -> !node.equals(leader))
            .toList();
    LocalNode observer = followers.get(0);
    String path = "/" + "long-name-".repeat(8) + ".log";
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri())) {
      ChainFsOutputStream output = client.create(path);
      awaitCondition(
          "a reported writer",
          () -> {
            output.write(1);
            output.flush();
            String page = fetchPage(observer, "/").body();
            return page.contains(path)
                && page.contains("Longest flush")
                && Pattern.compile("Flush rate</dt><dd>(?!0.0/s)\\d").matcher(page).find()
                && !page.contains("metadata member");
          });
      List<String> chain = client.getBlockLocations(path).get(0).addresses();
      assertThat(client.getAdmin().listOpenFiles(/* onlyRecovering= */ false))
          .filteredOn(file -> file.getPath().equals(path))
          .singleElement()
          .satisfies(
              file -> {
                assertThat(file.getHost()).isNotEmpty();
                assertThat(file.getUser()).isEqualTo(System.getProperty("user.name"));
                assertThat(file.getChainAddressesList()).containsExactlyInAnyOrderElementsOf(chain);
              });
      assertPageShows(
          observer, workDirectory, "writing", "href=\"http://" + leader.getHttpAddress());

      leader.pause();
      CLUSTER.getNodeByAddress(chain.get(0)).kill();
      assertPageShows(
          observer,
          workDirectory,
          "failover",
          "Degraded:",
          "1 unreachable metadata member",
          "1 unreachable storage node");

      output.abort();
      for (LocalNode node : cluster.getNodes(ServerRole.STORAGE)) {
        node.kill();
      }
      assertPageShows(
          observer,
          workDirectory,
          "missing",
          "Critical:",
          "writes are impossible",
          " missing block");

      followers.get(1).kill();
      assertPageShows(
          observer,
          workDirectory,
          "outdated",
          "no metadata leader answers",
          "2 unreachable metadata members",
          "Outdated figures");
    }
  }

  /**
   * If there is a browser, also checks what it renders, and saves screenshots in {@code target}.
   */
  private void assertPageShows(
      LocalNode member, Path workDirectory, String name, String... expectedTexts) throws Exception {
    Polling.waitUntil(
        TIMEOUT, () -> Stream.of(expectedTexts).allMatch(fetchPage(member, "/").body()::contains));
    assertThat(fetchPage(member, "/").body()).contains(expectedTexts);
    for (Browser browser : Browser.find().stream().toList()) {
      for (int widthPixels : List.of(1280, 400)) {
        Path screenshotFile = Path.of("target/status-%s-%d.png".formatted(name, widthPixels));
        assertThat(
                browser.renderPage(
                    "http://" + member.getHttpAddress(),
                    widthPixels,
                    screenshotFile,
                    workDirectory))
            .contains(expectedTexts);
      }
    }
  }

  private void awaitReadiness(LocalNode node) throws IOException {
    awaitCondition(node + " ready", () -> fetchPage(node, "/ready").statusCode() == 200);
  }

  /** Returns NaN if the node does not export the series. */
  private double readMetric(LocalNode node, String series) {
    return fetchPage(node, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .findFirst()
        .orElse(Double.NaN);
  }

  private HttpResponse<String> fetchPage(LocalNode node, String path) {
    URI uri = URI.create("http://" + node.getHttpAddress() + path);
    return httpClient
        .sendAsync(
            HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  private static void awaitCondition(String description, Polling.Condition condition)
      throws IOException {
    assertThat(Polling.waitUntil(TIMEOUT, condition)).as(description).isTrue();
  }
}
