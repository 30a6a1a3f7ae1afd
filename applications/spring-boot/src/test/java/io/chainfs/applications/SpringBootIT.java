package io.chainfs.applications;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.error.PathNotFoundException;
import io.netty.util.Version;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

class SpringBootIT {
  @RestController
  @EnableAutoConfiguration
  static class RecordService implements AutoCloseable {
    private final ChainFsClient client;

    RecordService() throws IOException {
      client = ChainFsClient.connect(System.getProperty("cluster.uri"));
    }

    @PostMapping("/record")
    long writeRecord(@RequestBody String text) throws IOException {
      try (ChainFsOutputStream output = client.create("/record")) {
        StringValue.of(text).writeTo(output);
        return output.flushAsync().join();
      }
    }

    @GetMapping("/record")
    String readRecord() throws IOException {
      try (ChainFsInputStream input = client.open("/record")) {
        return StringValue.parseFrom(input).getValue();
      } catch (PathNotFoundException e) {
        return e.getCode().name();
      }
    }

    @GetMapping("/node-count")
    int countNodes() throws IOException {
      return client.getAdmin().listNodes().size();
    }

    @Override
    public void close() {
      client.close();
    }
  }

  @Test
  void serviceOnNetty41StoresAProtobufMessage() {
    assertThat(Version.identify().get("netty-buffer").artifactVersion()).startsWith("4.1.");
    try (ConfigurableApplicationContext context =
        SpringApplication.run(
            RecordService.class, "--server.address=127.0.0.1", "--server.port=0")) {
      RestClient http =
          RestClient.create(
              "http://127.0.0.1:" + context.getEnvironment().getProperty("local.server.port"));

      assertThat(http.get().uri("/record").retrieve().body(String.class))
          .isEqualTo("FILE_NOT_FOUND");
      assertThat(http.post().uri("/record").body("text").retrieve().body(Long.class)).isEqualTo(6);
      assertThat(http.get().uri("/record").retrieve().body(String.class)).isEqualTo("text");
      assertThat(http.get().uri("/node-count").retrieve().body(Integer.class)).isEqualTo(4);
    }
  }

  @Test
  void relocatedProtobufPrintsAMessage() throws IOException {
    try (ChainFsClient client = ChainFsClient.connect(System.getProperty("cluster.uri"))) {
      assertThat(client.getAdmin().getClusterSummary().toString()).contains("capacity_bytes");
    }
  }

  @Test
  void clientAddsNoServerLibrary() {
    assertThat(System.getProperty("java.class.path"))
        .contains("chainfs-client")
        .doesNotContain(
            "chainfs-transport", "micrometer-core", "prometheus", "tcnative", "jctools");
  }

  @ParameterizedTest
  @ValueSource(strings = {"channel.epoll.Epoll", "handler.ssl.OpenSsl"})
  @EnabledOnOs(OS.LINUX)
  void relocatedNativeLibraryLoads(String className) throws ReflectiveOperationException {
    Class.forName("io.chainfs.shaded.io.netty." + className)
        .getMethod("ensureAvailability")
        .invoke(null);
  }
}
