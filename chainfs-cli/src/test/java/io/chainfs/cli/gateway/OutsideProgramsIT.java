package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.GatewayProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Needs curl, webhdfs in NODE_PATH, and Python with fsspec, hdfs, requests and pyarrow. */
@EnabledIfSystemProperty(
    named = "chainfs.python",
    matches = ".+",
    disabledReason = "needs -Pgateway-clients")
class OutsideProgramsIT extends GatewayTestBase {
  private static final String PYTHON = System.getProperty("chainfs.python");
  private static final String LINES =
      IntStream.range(0, 3000).mapToObj(index -> "record " + index + "\n").collect(joining());

  @TempDir Path directory;

  @Test
  void curlUploadsAppendsAndReadsRange() throws Exception {
    String content = LINES.repeat(100);
    String file = Files.writeString(directory.resolve("input"), content).toString();
    String url = "http://" + gateway.getAddress() + "/webhdfs/v1/curl?op=";
    runProgram("curl", "-fsSL", "-T", file, url + "CREATE");
    runProgram("curl", "-fsSL", "--data-binary", "tail", url + "APPEND");
    assertThat(runProgram("curl", "-fsS", url + "OPEN")).isEqualTo(content + "tail");
    assertThat(runProgram("curl", "-fsS", "--range", "7-9", url + "OPEN")).isEqualTo("0\nr");
  }

  @Test
  void fsspecReadsParquet() throws Exception {
    runProgram(PYTHON, "src/test/python/check_fsspec.py", Integer.toString(gateway.getPort()));
  }

  @Test
  void hdfsPackageUploadsAndUsesTrash() throws Exception {
    runProgram(PYTHON, "src/test/python/check_hdfs.py", Integer.toString(gateway.getPort()));
    client.getTrash().restore("/hdfs-package/file");
    assertThat(readText("/hdfs-package/file")).isEqualTo("first,second");
  }

  @Test
  void npmPackageReportsSuccessAndUnavailability() throws Exception {
    String script = "src/test/javascript/write-and-read.js";
    assertThat(runProgram("node", "--no-deprecation", script, Integer.toString(gateway.getPort())))
        .isEqualTo("written\ncontent\n");
    try (GatewayProcess failing =
        new GatewayProcess(
            CLUSTER.getUri(),
            "--set",
            "client.write.timeout=2s",
            "--set",
            "client.read.timeout=2s")) {
      for (LocalNode node : CLUSTER.getCluster().getNodes(ServerRole.STORAGE)) {
        node.kill();
      }
      assertThat(
              runProgram("node", "--no-deprecation", script, Integer.toString(failing.getPort())))
          .isEqualTo("write failed\nread failed\n");
    }
  }

  private static String runProgram(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
