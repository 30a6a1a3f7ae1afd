package io.chainfs.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.util.FileSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggingTest {
  private final LoggerContext context = new LoggerContext();
  @TempDir private Path directory;

  @BeforeEach
  void openLogFile() throws IOException {
    context.setMDCAdapter(new LogbackMDCAdapter());
    Logging.redirectToFile(context, directory.resolve("server.log"), new FileSize(10_000));
  }

  @AfterEach
  void closeLogFile() {
    context.stop();
  }

  @Test
  void rotationKeepsTheNewestLinesInEightBoundedFiles() throws IOException {
    for (int index = 1; index <= 5000; index++) {
      context.getLogger("test").error("message {}", index);
    }

    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files)
          .hasSize(8)
          .allSatisfy(file -> assertThat(Files.size(file)).isLessThan(10_200));
    }
    assertThat(Files.readString(directory.resolve("server.log"))).endsWith("message 5000\n");
  }

  @Test
  void lineBreakInArgumentDoesNotStartAnotherLine() throws IOException {
    context.getLogger("test").error("path={}", "/a\nERROR b");

    assertThat(Files.readString(directory.resolve("server.log")))
        .hasLineCount(1)
        .contains("path=/a?ERROR b");
  }
}
