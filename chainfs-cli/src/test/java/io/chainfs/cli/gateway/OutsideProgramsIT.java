package io.chainfs.cli.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.cluster.LocalNode;
import io.chainfs.cli.server.ServerRole;
import io.chainfs.cli.testing.GatewayProcess;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Needs the programs and packages that docs/gateway.md lists. */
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

  @Test
  void pythonExampleSurvivesGatewayCrash() throws Exception {
    Process process =
        createExample("/example")
            .redirectInput(Files.writeString(directory.resolve("input"), LINES).toFile())
            .start();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      assertThat(output.readLine()).isEqualTo("9");
      gateway.kill();
      assertThat(client.getStatus("/example").length()).isLessThan(LINES.length());
      gateway.start();
      List<String> acks = output.lines().toList();
      assertThat(acks).last().isEqualTo(Integer.toString(LINES.length()));
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(readText("/example")).isEqualTo(LINES);
  }

  @Test
  void pythonExampleStopsWhenFenced() throws Exception {
    Process process = createExample("/fenced").start();
    try (BufferedReader output = process.inputReader(UTF_8);
        Writer input = process.outputWriter(UTF_8)) {
      input.append("first\n").flush();
      assertThat(output.readLine()).isEqualTo("6");
      gateway.kill();
      client.recoverLease("/fenced");
      input.append("fenced\n").flush();
      gateway.start();
      assertThat(output.readLine()).startsWith("LEASE_LOST: cannot resume");
      assertThat(process.waitFor()).isOne();
    } finally {
      process.destroyForcibly();
    }
    assertThat(readText("/fenced")).isEqualTo("first\n");
  }

  @Test
  void pythonExampleSurvivesLossOfItsFirstAnswer() throws Exception {
    gateway.kill();
    Process process =
        createExample("/unanswered")
            .redirectInput(Files.writeString(directory.resolve("input"), "record\n").toFile())
            .start();
    try {
      // This server opens the file as the gateway would, and ends before it answers.
      try (ServerSocket server =
              new ServerSocket(gateway.getPort(), 1, InetAddress.getLoopbackAddress());
          Socket socket = server.accept()) {
        String requestLine =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
        client
            .openResumable(
                "/unanswered", UUID.fromString(requestLine.replaceAll(".*writer=| .*", "")))
            .abort();
      }
      gateway.start();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
    assertThat(readText("/unanswered")).isEqualTo("record\n");
  }

  @Test
  void pythonFollowerFinishesAFileThatIsRotatedWhileItIsDisconnected() throws Exception {
    writeText("/followed", "first\n");
    Process process =
        new ProcessBuilder(
                PYTHON,
                "../chainfs-examples/src/main/python/follow_log.py",
                "ws://" + gateway.getAddress() + "/stream/v1/followed")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader output = process.inputReader(UTF_8)) {
      assertThat(output.readLine()).isEqualTo("first");
      gateway.kill();
      try (OutputStream log = client.append("/followed")) {
        log.write("last\n".getBytes(UTF_8));
      }
      client.rename("/followed", "/followed.1");
      writeText("/followed", "second file\n");
      client.rename("/followed", "/followed.2");
      writeText("/followed", "third file\n");
      gateway.start();

      assertThat(output.readLine()).isEqualTo("last");
      assertThat(output.readLine()).isNull();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private static ProcessBuilder createExample(String path) {
    return new ProcessBuilder(
            PYTHON,
            "../chainfs-examples/src/main/python/append_log.py",
            "ws://" + gateway.getAddress() + "/stream/v1" + path)
        .redirectErrorStream(true);
  }

  private static String runProgram(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
