package io.chainfs.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  private static final Setting<Long> BLOCK_SIZE =
      Setting.ofSize("block.size", "128MiB", "").withRange("4KiB", "1GiB");
  private static final Setting<List<String>> ADDRESSES = Setting.ofList("peer.addresses", "", "");
  private static final Setting<Boolean> INSECURE = Setting.ofBoolean("insecure", "false", "");
  private static final List<Setting<?>> ALL = List.of(BLOCK_SIZE, ADDRESSES, INSECURE);

  private static final Setting<List<String>> DIRECTORIES =
      Setting.ofPathList("directories", "", "");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/a;/b | only a comma",
        "/a /b | only a comma",
        "/a:/b | only a comma",
        "/a,/b; | only a comma",
        "file:///a | URI",
        "[DISK]/a | storage type",
        "/a, [SSD]file:///b | storage type",
        "${DATA}/x | variables",
        "$HOME/x | variables",
        "\"/a,/b\" | quotes",
        "/a # first disk | comment",
        "/mnt/disk* | wildcards",
        "/mnt/disk{0,1} | braces"
      })
  void pathInTheSyntaxOfAnotherProgramIsRefused(String value, String expectedCause) {
    assertThatThrownBy(() -> Settings.of(Map.of("directories", value)).get(DIRECTORIES))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("directories", expectedCause);
  }

  @Test
  void pathMayContainSpacesAndPunctuation() {
    List<String> paths =
        List.of("/mnt/my disk/a", "/dev/by-path/pci-0000:00:1f.2/a", "/a[1]/b$", "data#1");

    assertThat(Settings.of(Map.of("directories", String.join(" , ", paths))).get(DIRECTORIES))
        .isEqualTo(paths);
  }

  @Test
  void overrideTakesPrecedenceOverFileAndFileOverDefault() throws IOException {
    Path file = writeFile("block.size=1MiB\ninsecure=true\n");
    Settings settings = Settings.load(file, Map.of("block.size", "2MiB"));

    assertThat(settings.get(BLOCK_SIZE)).isEqualTo(2 << 20);
    assertThat(settings.get(INSECURE)).isTrue();
    assertThat(settings.get(ADDRESSES)).isEmpty();
  }

  @Test
  void ignoresByteOrderMarkLineEndingsSpacingAndCase() throws IOException {
    Settings settings =
        loadText(
            "\uFEFFblock.size = 8mib \t\r\n\r\n# comment\r\n  peer.addresses=a:1 , b:2,\r\ninsecure=TRUE ");

    settings.validate(ALL);
    assertThat(settings.get(BLOCK_SIZE)).isEqualTo(8 << 20);
    assertThat(settings.get(ADDRESSES)).containsExactly("a:1", "b:2");
    assertThat(settings.get(INSECURE)).isTrue();
  }

  @Test
  void unknownKeyErrorListsRelatedKeys() {
    assertThatThrownBy(() -> loadText("block.bytes=1").validate(ALL))
        .hasMessage("unknown configuration key 'block.bytes'; accepted block.* keys: block.size");
  }

  @Test
  void invalidValueErrorNamesKeyAndAcceptedValues() {
    assertThatThrownBy(() -> loadText("block.size=2GiB").validate(ALL))
        .hasMessage("invalid value '2GiB' for block.size: expected a value from 4KiB to 1GiB");
    assertThatThrownBy(() -> loadText("insecure=yes").validate(ALL))
        .hasMessage("invalid value 'yes' for insecure: expected true or false");
  }

  @Test
  void refusesConflictingAssignments() {
    assertThatThrownBy(() -> loadText("insecure=true\ninsecure=false"))
        .hasMessageEndingWith("insecure is set twice, to 'true' and to 'false'");
  }

  @Test
  void refusesTrailingCommentsAndQuotesInsteadOfReadingThemAsTheValue() {
    assertThatThrownBy(() -> loadText("directory=/data # SSD")).hasMessageContaining("comment");
    assertThatThrownBy(() -> loadText("directory=\"/data\"")).hasMessageContaining("quotes");
  }

  @Test
  void refusesOtherEncodings() throws IOException {
    Path file = Files.writeString(directory.resolve("utf16"), "insecure=true", UTF_16);

    assertThatThrownBy(() -> Settings.load(file, Map.of())).hasMessageContaining("not UTF-8");
  }

  @Test
  void refusesOversizedFile() {
    assertThatThrownBy(() -> loadText("#".repeat((1 << 20) + 1)))
        .hasMessageContaining("limit of 1.0 MiB");
  }

  @Test
  void storedValuesLoadUnchanged() throws IOException {
    Map<String, String> values = Map.of("directory", "/données/a b\\c#d=e:f", "empty", "");
    Path file = directory.resolve("stored");

    Settings.of(values).store(file);

    assertThat(Settings.load(file, Map.of()).asMap()).isEqualTo(values);
  }

  private Settings loadText(String content) throws IOException {
    return Settings.load(writeFile(content), Map.of());
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("node.properties"), content);
  }
}
