package io.chainfs.applications;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends each line of requests.txt to HDFS and to a gateway, and compares the answers. */
@Timeout(120)
class WebHdfsComparisonIT {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .build();

  /** Their values depend on the cluster. */
  private static final Set<String> VARIABLE_FIELDS =
      Set.of(
          ("accessTime modificationTime fileId group blockSize names topologyPaths blockId"
                  + " blockPoolId generationStamp locations Location message javaClassName capacity"
                  + " used remaining defaultStoragePolicyId")
              .split(" "));

  /** Optional fields that the gateway omits. */
  private static final Set<String> OMITTED_FIELDS =
      Set.of(
          ("childrenNum blockToken ecPolicy snapshotDirectoryCount snapshotFileCount snapshotLength"
                  + " snapshotSpaceConsumed")
              .split(" "));

  private static MiniDFSCluster hdfs;
  private static Process gateway;
  private static int gatewayPort;

  @BeforeAll
  static void startServers() throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      gatewayPort = socket.getLocalPort();
    }
    File log = new File("target/gateway.log");
    gateway =
        new ProcessBuilder(
                "target/installation/bin/chainfs",
                "gateway",
                "--uri=" + System.getProperty("cluster.uri"),
                "--listen=127.0.0.1:" + gatewayPort)
            .redirectErrorStream(true)
            .redirectOutput(log)
            .start();
    while (gateway.isAlive() && !Files.readString(log.toPath()).contains("listens on")) {
      Thread.sleep(100);
    }
    Configuration configuration = new Configuration();
    configuration.setLong("fs.trash.interval", 24 * 60);
    hdfs =
        new MiniDFSCluster.Builder(configuration, new File("target/hdfs")).numDataNodes(3).build();
  }

  @AfterAll
  static void stopServers() {
    gateway.destroyForcibly();
    hdfs.shutdown(/* deleteDfsDir= */ true);
  }

  static Stream<String> listRequests() throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/requests.txt")).stream()
        .filter(line -> !line.startsWith("#"));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void answersAsHdfsDoes(String line) throws Exception {
    String[] fields = line.replaceFirst("^!", "").split(" ");
    JsonNode expected = sendRequest(hdfs.getNameNode().getHttpAddress().getPort(), fields);
    JsonNode actual = sendRequest(gatewayPort, fields);
    List<String> differences = new ArrayList<>();
    compareValues("", expected, actual, differences);
    assertThat(differences.isEmpty())
        .as("%s: %s in %s", line, differences, actual)
        .isEqualTo(!line.startsWith("!"));
  }

  /** The gateway may add fields. */
  private static void compareValues(
      String path, JsonNode expected, JsonNode actual, List<String> differences) {
    String name = path.substring(path.lastIndexOf('/') + 1);
    if (OMITTED_FIELDS.contains(name)
        || (VARIABLE_FIELDS.contains(name) && expected.getNodeType() == actual.getNodeType())) {
      return;
    }
    if (expected.isObject() && actual.isObject()) {
      for (var field : expected.properties()) {
        compareValues(
            path + "/" + field.getKey(),
            field.getValue(),
            actual.path(field.getKey()),
            differences);
      }
    } else if (expected.isArray() && actual.isArray() && expected.size() == actual.size()) {
      for (int index = 0; index < expected.size(); index++) {
        compareValues(path + "/" + index, expected.get(index), actual.get(index), differences);
      }
    } else if (!expected.equals(actual)) {
      differences.add("%s: expected=%s actual=%s".formatted(path, expected, actual));
    }
  }

  private static JsonNode sendRequest(int port, String[] fields) throws Exception {
    String user =
        (fields[1].contains("?") ? "&" : "?") + "user.name=" + System.getProperty("user.name");
    HttpResponse<String> response =
        HTTP.send(
            HttpRequest.newBuilder(
                    URI.create("http://127.0.0.1:" + port + "/webhdfs/v1" + fields[1] + user))
                .method(fields[0], BodyPublishers.ofString(fields.length > 2 ? fields[2] : ""))
                .build(),
            BodyHandlers.ofString());
    // HDFS has its own subclass of this exception.
    String body = response.body().replace("HadoopIllegalArgument", "IllegalArgument");
    ObjectNode answer = MAPPER.createObjectNode().put("status", response.statusCode());
    return body.startsWith("{")
        ? answer.set("body", MAPPER.readTree(body))
        : answer.put("body", body);
  }
}
