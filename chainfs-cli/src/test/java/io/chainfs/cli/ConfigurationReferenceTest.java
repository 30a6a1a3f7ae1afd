package io.chainfs.cli;

import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.server.ServerRole;
import io.chainfs.client.ClientSettings;
import io.chainfs.config.Setting;
import io.chainfs.config.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keeps the documentation and the example files consistent with the declared settings. */
class ConfigurationReferenceTest {
  private static final Path REFERENCE_FILE = Path.of("../docs/operate/configuration.md");
  private static final String MARKER = "<!-- ConfigurationReferenceTest generates the rest. -->\n";

  @Test
  void referenceListsEveryDeclaredSetting() throws IOException {
    String document = Files.readString(REFERENCE_FILE);
    assertThat(document).contains(MARKER);
    String expected = document.substring(0, document.indexOf(MARKER)) + MARKER + formatSections();
    if (Boolean.getBoolean("updateDocs")) {
      Files.writeString(REFERENCE_FILE, expected);
    }

    assertThat(REFERENCE_FILE)
        .as("run: mvn test -pl chainfs-cli -am -Dtest=ConfigurationReferenceTest -DupdateDocs")
        .usingCharset(StandardCharsets.UTF_8)
        .hasContent(expected);
  }

  @ParameterizedTest
  @EnumSource
  void exampleConfigurationIsValid(ServerRole role) throws IOException {
    Path file = Path.of("src/distribution/conf", role.getCommandName() + ".properties");

    Settings.load(file, Map.of()).validate(role.getSettings());
  }

  private static String formatSections() {
    List<Setting<?>> metadata = ServerRole.METADATA.getSettings();
    List<Setting<?>> storage = ServerRole.STORAGE.getSettings();
    return formatSection("Both servers", metadata.stream().filter(storage::contains))
        + formatSection(
            "Metadata member", metadata.stream().filter(Predicate.not(storage::contains)))
        + formatSection("Storage node", storage.stream().filter(Predicate.not(metadata::contains)))
        + formatSection("Client", ClientSettings.ALL.stream());
  }

  private static String formatSection(String heading, Stream<Setting<?>> settings) {
    return "\n## "
        + heading
        + "\n\n| Key | Default | Values | Meaning |\n|---|---|---|---|\n"
        + settings
            .sorted(comparing(Setting::key))
            .map(ConfigurationReferenceTest::formatRow)
            .collect(Collectors.joining());
  }

  private static String formatRow(Setting<?> setting) {
    String defaultText =
        setting.defaultText().isEmpty() ? "empty" : "`" + setting.defaultText() + "`";
    return "| `%s` | %s | %s | %s |\n"
        .formatted(setting.key(), defaultText, setting.acceptedValues(), setting.description());
  }
}
