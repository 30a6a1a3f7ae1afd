package io.chainfs.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.chainfs.cli.testing.ClusterFixture;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.error.UnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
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
  private static final int FILE_BYTES = 200 * READ_BYTES;

  @Test
  void hundredsOfStreamsFitASmallHeap() throws Exception {
    assertThat(runReader(RoundRobinReader.class)).doesNotContain("OutOfMemoryError");
  }

  @Test
  void exhaustedDirectMemoryIsNotReportedAsAnUnavailableBlock() throws Exception {
    runReader(ExhaustedReader.class);
  }

  /** Returns the output of a JVM that must exit with status 0. */
  private static String runReader(Class<?> mainClass) throws Exception {
    try (ChainFsClient client = ChainFsClient.connect(CLUSTER.getUri());
        OutputStream output = client.create("/file", CreateOptions.DEFAULT.withOverwrite(true))) {
      output.write(RoundRobinReader.createContent());
    }

    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                CLUSTER.getUri().toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);

    assertThat(reader.waitFor()).as("%s", output).isZero();
    return output;
  }

  static final class ExhaustedReader {
    private static final List<ByteBuffer> retainedBuffers = new ArrayList<>();

    private ExhaustedReader() {}

    public static void main(String[] arguments) throws IOException {
      try (ChainFsClient client =
              ChainFsClient.connect(arguments[0], Map.of("client.read.timeout", "5s"));
          ChainFsInputStream input = client.open("/file")) {
        assertThatThrownBy(ExhaustedReader::exhaustDirectMemory)
            .isInstanceOf(OutOfMemoryError.class);

        assertThatThrownBy(() -> readContent(input))
            .isNotInstanceOf(UnavailableException.class)
            .hasRootCauseInstanceOf(OutOfMemoryError.class);

        retainedBuffers.clear();
        // Allocations that started earlier may still fail.
        await()
            .atMost(Duration.ofSeconds(30))
            .ignoreExceptionsMatching(error -> error.toString().contains("OutOfMemoryError"))
            .untilAsserted(
                () -> {
                  input.seek(0);
                  assertThat(Arrays.mismatch(readContent(input), RoundRobinReader.createContent()))
                      .isEqualTo(-1);
                });
      }
    }

    private static byte[] readContent(InputStream input) throws IOException {
      byte[] content = new byte[FILE_BYTES];
      input.readNBytes(content, 0, FILE_BYTES);
      return content;
    }

    private static void exhaustDirectMemory() {
      while (true) {
        retainedBuffers.add(ByteBuffer.allocateDirect(64 << 10));
      }
    }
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
      byte[] content = new byte[FILE_BYTES];
      new Random(1).nextBytes(content);
      return content;
    }
  }
}
