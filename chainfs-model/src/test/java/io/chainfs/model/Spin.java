package io.chainfs.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Generates, compiles and runs a verifier of the Promela model. Needs spin and gcc. */
final class Spin {
  private static final Path MODEL = Path.of("src/test/promela/protocol.pml").toAbsolutePath();
  private static final int MAX_MEMORY_MEGABYTES = 1800;

  private Spin() {}

  /**
   * Returns the verifier's report. The search stores every state whole, without bitstate hashing.
   *
   * @param definitions the model's parameters, as {@code NAME=VALUE} separated by spaces
   * @param optimization gcc's option; a short search takes less time than an optimizing compiler
   */
  static String search(Path directory, String definitions, String optimization)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    List<String> generator = new ArrayList<>(List.of("spin"));
    Stream.of(definitions.split(" ")).forEach(definition -> generator.add("-D" + definition));
    // -o7 lets an expression continue on the next line.
    generator.addAll(List.of("-o1", "-o2", "-o7", "-a", MODEL.toString()));
    runCommand(directory, generator);
    runCommand(
        directory,
        List.of(
            "gcc",
            optimization,
            "-w",
            "-DSAFETY",
            "-DNOREDUCE",
            "-DMEMLIM=" + MAX_MEMORY_MEGABYTES,
            "-o",
            "pan",
            "pan.c"));
    // -E accepts a final state, and -b reports a search that reaches its maximum depth.
    return runCommand(directory, List.of("./pan", "-w24", "-n", "-E", "-b"));
  }

  private static String runCommand(Path directory, List<String> command)
      throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      int exitCode = process.waitFor();
      String output = Files.readString(outputFile);
      assertThat(exitCode).as("exit code of %s: %s", command, output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
