package io.chainfs.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.metadata.log.Tasks;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.NamespaceMethods;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.FileInfo;
import io.chainfs.protocol.message.PathRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signals the leader among three server processes with default settings. */
@Timeout(180)
class MetadataFailoverIT {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataFailoverIT.class);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Process[] processes = new Process[3];
  private ServerFixture fixture;

  /** Runs one member until its standard input closes. */
  static final class MemberProcess {
    private MemberProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (MetadataServer server =
          MetadataServer.start(Settings.load(Path.of(arguments[0]), Map.of()))) {
        System.in.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  @BeforeEach
  void startGroup() throws IOException {
    fixture = new ServerFixture(directory, processes.length);
    for (int index = 0; index < processes.length; index++) {
      MetadataServer.format(fixture.getSettings(index));
      startProcess(index);
    }
  }

  @AfterEach
  void stopGroup() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    fixture.close();
  }

  @Test
  void killedLeaderLosesNoAcknowledgedMutation() throws Exception {
    List<String> expected = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      int leaderIndex = fixture.awaitLeader();
      fixture.createDirectory("/before-" + round);
      processes[leaderIndex].destroyForcibly().waitFor();
      createDirectoryAfter("SIGKILL", "/after-" + round);
      expected.addAll(List.of("/before-" + round, "/after-" + round));
      startProcess(leaderIndex);
    }

    assertThat(fixture.listRoot()).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void pausedAndDeposedLeaderServesNoStaleRead() throws Exception {
    for (int round = 0; round < 2; round++) {
      int leaderIndex = fixture.awaitLeader();
      fixture.listRoot();
      sendSignal(leaderIndex, "STOP");
      String path = "/created-" + round;
      createDirectoryAfter("SIGSTOP", path);

      CompletableFuture<FileInfo> read =
          fixture.callMember(
              leaderIndex,
              NamespaceMethods.GET_STATUS,
              PathRequest.newBuilder().setPath(path).build());
      sendSignal(leaderIndex, "CONT");

      assertThatThrownBy(() -> Tasks.await(read))
          .isInstanceOfSatisfying(
              ChainFsException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_LEADER));
    }
  }

  private void createDirectoryAfter(String signal, String path) throws IOException {
    long startNanos = System.nanoTime();
    fixture.createDirectory(path);
    LOG.info(
        "Mutations resumed {} ms after {}",
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        signal);
  }

  private void startProcess(int index) throws IOException {
    Path configurationFile = directory.resolve("member-" + index + ".properties");
    fixture.getSettings(index).store(configurationFile);
    processes[index] =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-Dchainfs.log.level=INFO",
                "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
                "-cp",
                System.getProperty("java.class.path"),
                MemberProcess.class.getName(),
                configurationFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("member-" + index + ".log").toFile())
            .start();
  }

  private void sendSignal(int index, String signal) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes[index].pid())
                .start()
                .waitFor())
        .isZero();
  }
}
