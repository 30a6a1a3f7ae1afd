package io.chainfs.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReadMemoryIT {
  @RegisterExtension static final ClusterFixture CLUSTER = new ClusterFixture(3, 1, Map.of());

  private static final int STREAM_COUNT = 300;
  private static final int READ_BYTES = 10_000;

  @Test
  void hundredsOfStreamsFitASmallHeap() throws Exception {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream output = client.create("/file")) {
      output.write(RoundRobinReader.createContent());
    }

    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                RoundRobinReader.class.getName(),
                CLUSTER.getUri().toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);

    assertThat(reader.waitFor()).as("%s", output).isZero();
    assertThat(output).doesNotContain("OutOfMemoryError");
  }

  static final class RoundRobinReader {
    private RoundRobinReader() {}

    public static void main(String[] arguments) throws IOException {
      byte[] content = createContent();
      try (ChainFsClient client = ChainFsClient.connect(arguments[0])) {
        List<InputStream> streams = new ArrayList<>();
        for (int index = 0; index < STREAM_COUNT; index++) {
          streams.add(client.open("/file"));
        }
        for (int offset = 0; offset < content.length; offset += READ_BYTES) {
          byte[] expected = Arrays.copyOfRange(content, offset, offset + READ_BYTES);
          for (InputStream stream : streams) {
            assertThat(Arrays.mismatch(stream.readNBytes(READ_BYTES), expected)).isEqualTo(-1);
          }
        }
      }
    }

    static byte[] createContent() {
      byte[] content = new byte[200 * READ_BYTES];
      new Random(1).nextBytes(content);
      return content;
    }
  }
}
