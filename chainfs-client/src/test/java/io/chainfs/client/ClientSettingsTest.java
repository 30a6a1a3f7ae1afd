package io.chainfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainfs.config.Settings;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.transport.TransportSettings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSettingsTest {
  @Test
  void mergesTheUriWithTheConfiguredMembers() throws IOException {
    Settings settings =
        ClientSettings.parseSettings(
            "chainfs://b:2/some path", Map.of("chainfs.metadata.addresses", "a:1, b:2"));

    assertThat(settings.get(TransportSettings.METADATA_ADDRESSES)).containsExactly("b:2", "a:1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a:1", "hdfs://a:1", "chainfs:///path", "chainfs://a", "chainfs://a:70000"})
  void refusesAnInvalidUri(String uri) {
    assertThatThrownBy(() -> ClientSettings.parseSettings(uri, Map.of()))
        .isInstanceOf(ChainFsException.class)
        .hasMessageContaining("host:port");
  }

  @Test
  void refusesAnUnknownKey() {
    assertThatThrownBy(
            () ->
                ClientSettings.parseSettings("chainfs://a:1", Map.of("client.read.timeuot", "1s")))
        .hasMessageContainingAll("client.read.timeuot", "client.read.timeout");
  }
}
