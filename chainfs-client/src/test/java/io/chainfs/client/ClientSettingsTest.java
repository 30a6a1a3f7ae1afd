package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.rpc.ClusterLocator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSettingsTest {
  @Test
  void configuredMembersAreOnlyFallbacksForAnAddress() throws IOException {
    assertThat(
            locateCluster(
                "chainfs://b:2/some path", Map.of("chainfs.metadata.addresses", "a:1, b:2")))
        .isEqualTo(new ClusterLocator(List.of("b:2"), List.of("a:1", "b:2"), ""));
  }

  @Test
  void conflictingSpellingsOfAKeyAreRefused() {
    assertThatThrownBy(
            () ->
                ClientSettings.parseSettings(
                    Map.of("metadata.addresses", "a:1", "chainfs.metadata.addresses", "b:1")))
        .hasMessageContainingAll("metadata.addresses", "a:1", "b:1");
  }

  @Test
  void logicalNameIsDeclaredOrMustBeTheClusterId() throws IOException {
    Map<String, String> values =
        Map.of("metadata.addresses", "a:1", "chainfs.clusters.backup.addresses", "b:1,b:2");

    assertThat(locateCluster("chainfs://backup/data", values))
        .isEqualTo(ClusterLocator.of(List.of("b:1", "b:2")));
    assertThat(locateCluster("chainfs://other/data", values))
        .isEqualTo(new ClusterLocator(List.of("a:1"), List.of(), "other"));
  }

  @ParameterizedTest
  @CsvSource({
    "chainfs://backup/data, /backup",
    "chainfs://plain, ''",
    "chainfs://other, /default",
    "chainfs://a:1, /default"
  })
  void logicalNameSelectsItsTlsDirectory(String uri, String expectedDirectory) {
    Map<String, String> values =
        Map.of(
            "tls.directory", "/default",
            "chainfs.clusters.backup.tls.directory", "/backup",
            "clusters.plain.tls.directory", "");

    assertThat(
            ClientSettings.applyClusterSettings(uri, ClientSettings.parseSettings(values)).asMap())
        .containsEntry("tls.directory", expectedDirectory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a:1", "hdfs://a:1", "chainfs:///path", "chainfs://a", "chainfs://a:70000"})
  void refusesAnInvalidUri(String uri) {
    assertThatThrownBy(() -> locateCluster(uri, Map.of()))
        .isInstanceOf(ChainFsException.class)
        .hasMessageContaining("host:port");
  }

  @Test
  void refusesAnUnknownKey() {
    assertThatThrownBy(() -> ClientSettings.parseSettings(Map.of("client.read.timeuot", "1s")))
        .hasMessageContainingAll("client.read.timeuot", "client.read.timeout");
  }

  private static ClusterLocator locateCluster(String uri, Map<String, String> values)
      throws IOException {
    return ClientSettings.locateCluster(uri, ClientSettings.parseSettings(values));
  }
}
