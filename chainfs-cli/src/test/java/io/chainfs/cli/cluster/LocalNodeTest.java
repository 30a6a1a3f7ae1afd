package io.chainfs.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalNodeTest {
  @Test
  void lowersTheSessionOfANodeThatCallsSetsidLate() throws IOException {
    Path ownGroupFile = Path.of("/proc/self/autogroup");
    assumeTrue(Files.exists(ownGroupFile), "the kernel has autogroups");
    List<String> ownGroup = Files.readAllLines(ownGroupFile);
    Process process = new ProcessBuilder("sh", "-c", "sleep 0.2; exec setsid sleep 60").start();
    try {
      LocalNode.lowerSessionPriority(process.pid());

      assertThat(Files.readAllLines(ownGroupFile)).isEqualTo(ownGroup);
      assertThat(Files.readAllLines(Path.of("/proc/" + process.pid() + "/autogroup")))
          .singleElement()
          .asString()
          .endsWith("nice 19");
    } finally {
      process.destroyForcibly();
    }
  }
}
