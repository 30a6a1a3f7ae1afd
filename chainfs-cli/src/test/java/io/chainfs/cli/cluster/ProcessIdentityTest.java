package io.chainfs.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessIdentityTest {
  private Path file;
  private ProcessIdentity current;

  @BeforeEach
  void identifyCurrentProcess(@TempDir Path directory) throws IOException {
    file = directory.resolve("process");
    current = ProcessIdentity.find(ProcessHandle.current().pid()).orElseThrow();
  }

  @Test
  void findsRecordedProcess() throws IOException {
    current.writeRecord(file);

    assertThat(ProcessIdentity.findRecorded(file)).contains(current);
  }

  @Test
  void ignoresProcessThatReusesThePid() throws IOException {
    new ProcessIdentity(current.pid(), current.startTicks() - 1, current.bootId())
        .writeRecord(file);

    assertThat(ProcessIdentity.findRecorded(file)).isEmpty();
  }

  @Test
  void ignoresRecordFromEarlierBoot() throws IOException {
    new ProcessIdentity(current.pid(), current.startTicks(), "earlier").writeRecord(file);

    assertThat(ProcessIdentity.findRecorded(file)).isEmpty();
  }

  @Test
  void detectsStoppedProcess() throws IOException {
    Process process = new ProcessBuilder("sh", "-c", "read line; kill -s STOP $$").start();
    try {
      assertThat(ProcessIdentity.isStopped(process.pid())).isFalse();

      process.getOutputStream().close();

      assertThat(
              Polling.waitUntil(
                  Duration.ofMinutes(1), () -> ProcessIdentity.isStopped(process.pid())))
          .isTrue();
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void ignoresEmptyRecord() throws IOException {
    assertThat(ProcessIdentity.findRecorded(Files.createFile(file))).isEmpty();
  }
}
