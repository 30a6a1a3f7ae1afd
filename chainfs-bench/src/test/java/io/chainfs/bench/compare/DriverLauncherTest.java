package io.chainfs.bench.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainfs.bench.MemoryBackendProvider;
import io.chainfs.bench.support.JavaProcess;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

@Timeout(60)
class DriverLauncherTest {
  /** The in-memory backend is the peer. Like the real ones, it brings its own SLF4J. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "wal --writers=1 --warmup=0s --duration=100ms",
        "stream --size=1MiB --warmup-size=0B --positioned-duration=100ms",
        "metadata --threads=1 --warmup=0s --duration=100ms --recover-files=3"
      })
  void workloadRunsOnTheClassPathOfAPeer(String workload) throws Exception {
    List<String> classPath = new ArrayList<>(DriverLauncher.listLibraries());
    classPath.add(DriverLauncher.locateJar(MemoryBackendProvider.class));
    classPath.add(DriverLauncher.locateJar(LoggerFactory.class));
    String command =
        workload + " --json --backend=memory --uri=memory://test --client-set=defect=NONE";
    ProcessBuilder builder =
        JavaProcess.buildCommand(
                List.of(),
                String.join(File.pathSeparator, classPath),
                Driver.class.getName(),
                List.of(command.split(" ")))
            .redirectErrorStream(true);
    try (JavaProcess driver = new JavaProcess(builder)) {
      String output = new String(driver.getProcess().getInputStream().readAllBytes(), UTF_8);
      assertThat(driver.getProcess().waitFor()).as(output).isZero();
    }
  }
}
