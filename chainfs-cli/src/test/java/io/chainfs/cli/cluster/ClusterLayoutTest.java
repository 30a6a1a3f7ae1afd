package io.chainfs.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterLayoutTest {
  @Test
  void generatesOnlySettingsThatTheServersAccept() throws IOException {
    assertThat(createNodes(Map.of("block.size", "1MiB", "node.rack", "rack-0")))
        .hasSize(9)
        .allSatisfy(node -> node.getSettings().validate(node.getRole().getSettings()));
  }

  @Test
  void valueForOneNodeTakesPrecedence() throws IOException {
    List<LocalNode> nodes = createNodes(Map.of("node.rack", "a", "storage-1:node.rack", "b"));

    assertThat(nodes)
        .extracting(node -> node.getSettings().asMap().get("node.rack"))
        .containsExactly(null, null, null, "a", "b", "a", "a", "a", "a");
  }

  @ParameterizedTest
  @CsvSource({
    "block.bytes,1MiB,unknown configuration key 'block.bytes'",
    "block.size,large,invalid value 'large' for block.size",
    "storage-0:block.size,1MiB,unknown configuration key 'block.size'",
    "storage-6:node.rack,a,unknown node 'storage-6'",
    "storage.data.directories,/data,cannot be the same on all nodes"
  })
  void refusesInvalidSetting(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> createNodes(Map.of(key, value)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static List<LocalNode> createNodes(Map<String, String> settings) throws IOException {
    ClusterSpec spec = ClusterSpec.DEFAULT.withBasePort(7400).withSettings(settings);
    ClusterSizing sizing =
        ClusterSizing.compute(spec, new HostResources(2, 1L << 34, 4096, 1L << 34));
    return new ClusterLayout(Path.of("/cluster"), new ClusterManifest(1, "test", spec, sizing))
        .createNodes();
  }
}
