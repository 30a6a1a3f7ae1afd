package io.chainfs.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Runs bash scripts that stop at their first error. */
public final class Shell {
  private static final String TIMEOUT_SECONDS = "180";

  private Shell() {}

  /**
   * Asserts exit code 0, and returns the output. The timeout also ends the script's background
   * jobs, and does not depend on this JVM.
   */
  public static String runScript(Map<String, ?> variables, String script) throws IOException {
    Path outputFile = Files.createTempFile("chainfs-script-", null);
    try {
      ProcessBuilder builder =
          new ProcessBuilder(
                  "timeout",
                  "-s",
                  "KILL",
                  TIMEOUT_SECONDS,
                  "bash",
                  "-Eeuo",
                  "pipefail",
                  "-c",
                  "trap 'echo \"line $LINENO failed: $BASH_COMMAND\" >&2' ERR; " + script)
              .redirectErrorStream(true)
              .redirectOutput(outputFile.toFile());
      builder.environment().put("LC_ALL", "C.UTF-8");
      variables.forEach((name, value) -> builder.environment().put(name, value.toString()));
      int exitCode = builder.start().onExit().join().exitValue();
      String output = new String(Files.readAllBytes(outputFile), UTF_8);
      assertThat(exitCode).as(output).isZero();
      return output;
    } finally {
      Files.delete(outputFile);
    }
  }
}
