package io.chainfs.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.junit.jupiter.api.condition.JRE;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell of the oldest supported Hadoop, with only the shaded jar added. */
@Timeout(300)
@EnabledForJreRange(max = JRE.JAVA_22, disabledReason = "Hadoop 3.3 needs Subject.getSubject")
class OldestHadoopIT {
  @TempDir Path directory;

  @Test
  void shellUsesChainFsAndAnotherFileSystem() throws Exception {
    Files.writeString(directory.resolve("core-site.xml"), "<configuration/>");
    Path source = Files.writeString(directory.resolve("source"), "123456789");
    String target = SharedCluster.CLUSTER.getUri() + "/oldest-hadoop";

    runShell("-cp", source.toUri().toString(), target);

    assertThat(
            runShell("-Dfs.chainfs.impl=" + ChainFileSystem.class.getName(), "-cat", target + "*"))
        .isEqualTo("123456789");
    assertThat(runShell("-checksum", target)).contains("COMPOSITE-CRC32C\te3069283");
  }

  private String runShell(String... arguments) throws Exception {
    Path connector =
        Path.of(ChainFileSystem.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                String.join(
                    File.pathSeparator,
                    directory.toString(),
                    "target/oldest-hadoop/*",
                    connector.toString()),
                "org.apache.hadoop.fs.FsShell"));
    command.addAll(List.of(arguments));
    Path errorFile = directory.resolve("stderr");
    Process process = new ProcessBuilder(command).redirectError(errorFile.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", Files.readString(errorFile)).isZero();
    return output;
  }
}
