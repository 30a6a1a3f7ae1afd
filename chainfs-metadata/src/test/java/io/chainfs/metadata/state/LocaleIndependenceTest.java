package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Text that the state machine stores must be equal on members with different locales. */
class LocaleIndependenceTest {
  private static final Pattern DEFAULT_LOCALE_CALL =
      Pattern.compile(
          "\\.formatted\\(|String\\.format\\((?!\\s*Locale\\.ROOT)|\\.to(Lower|Upper)Case\\(\\)"
              + "|java\\.text\\.");

  @Test
  void stateMachineNeverUsesTheDefaultLocale() throws IOException {
    List<Path> sources;
    try (Stream<Path> files = Files.walk(Path.of("src/main/java/io/chainfs/metadata/state"))) {
      sources = files.filter(Files::isRegularFile).toList();
    }

    assertThat(sources).isNotEmpty();
    for (Path source : sources) {
      assertThat(DEFAULT_LOCALE_CALL.matcher(Files.readString(source)).results())
          .map(MatchResult::group)
          .as("calls in %s that need Locale.ROOT", source)
          .isEmpty();
    }
  }
}
