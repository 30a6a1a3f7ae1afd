package io.chainfs.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.chainfs.bench.support.Directories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs {@code bin/chainfs} of the packaged distribution. Requires Failsafe. */
public final class CommandRunner {
  private static final Path INSTALLATION_DIRECTORY =
      Path.of("target/installation").toAbsolutePath();
  private static boolean installed;

  private final Map<String, String> environment;
  private final String umask;

  /** The outcome of a command. */
  public record Result(int exitCode, String output, String errorOutput) {}

  /** A running command. Closing it kills the process. */
  public record Execution(Process process, Path outputFile, Path errorFile)
      implements AutoCloseable {
    public void writeInput(String text) throws IOException {
      process.getOutputStream().write(text.getBytes(UTF_8));
      process.getOutputStream().flush();
    }

    public String readOutput() throws IOException {
      return Files.readString(outputFile);
    }

    /** Closes standard input and waits for the process to exit. */
    public Result awaitResult() throws IOException {
      process.getOutputStream().close();
      int exitCode = process.onExit().orTimeout(5, TimeUnit.MINUTES).join().exitValue();
      return new Result(exitCode, readOutput(), Files.readString(errorFile));
    }

    @Override
    public void close() {
      // Process.destroyForcibly would also close standard input.
      process.toHandle().destroyForcibly();
      process.onExit().join();
    }
  }

  public CommandRunner(Map<String, String> environment) {
    this(environment, "022");
  }

  public CommandRunner(Map<String, String> environment, String umask) {
    this.environment = environment;
    this.umask = umask;
  }

  public Execution startCommand(Object... arguments) throws IOException {
    return startShell(List.of("sh", "-c", "umask $0; exec \"$@\"", umask), arguments);
  }

  /** Runs a shell script in which {@code $0} is {@code bin/chainfs}. */
  public Result runScript(String script) throws IOException {
    try (Execution execution = startShell(List.of("sh", "-c", script))) {
      return execution.awaitResult();
    }
  }

  private Execution startShell(List<String> shell, Object... arguments) throws IOException {
    installDistribution();
    List<String> command = new ArrayList<>(shell);
    command.add(INSTALLATION_DIRECTORY.resolve("bin/chainfs").toString());
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    Path outputFile = Files.createTempFile(INSTALLATION_DIRECTORY, "stdout", null);
    Path errorFile = Files.createTempFile(INSTALLATION_DIRECTORY, "stderr", null);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    builder.environment().keySet().retainAll(List.of("PATH", "HOME"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("CHAINFS_CLASS_ARCHIVE", "create");
    builder.environment().putAll(environment);
    return new Execution(builder.start(), outputFile, errorFile);
  }

  public Result runCommand(Object... arguments) throws IOException {
    try (Execution execution = startCommand(arguments)) {
      return execution.awaitResult();
    }
  }

  /** Asserts exit code 0 and returns standard output. */
  public String expectSuccess(Object... arguments) throws IOException {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.toString()).isZero();
    return result.output();
  }

  /** Appends {@code --json}, asserts exit code 0 and parses standard output. */
  public JsonNode expectJson(Object... arguments) throws IOException {
    return parseJson(
        expectSuccess(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray()));
  }

  /** Asserts the exit code and that the only output is one error line, and returns that line. */
  public String expectError(int expectedExitCode, Object... arguments) throws IOException {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(expectedExitCode);
    assertThat(result.output()).isEmpty();
    assertThat(result.errorOutput()).startsWith("chainfs: ").hasLineCount(1);
    return result.errorOutput();
  }

  /** Parses exactly one JSON value. */
  public static JsonNode parseJson(String text) throws IOException {
    return new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(text);
  }

  /** All test JVMs share one installation, because its class archive takes long to create. */
  private static synchronized void installDistribution() throws IOException {
    if (installed) {
      return;
    }
    Path distributionFile = Path.of(System.getProperty("chainfs.distribution"));
    Path markerFile =
        INSTALLATION_DIRECTORY.resolve(
            "installed-" + Files.getLastModifiedTime(distributionFile).toMillis());
    try (FileChannel lockFile =
        FileChannel.open(Path.of(INSTALLATION_DIRECTORY + ".lock"), CREATE, WRITE)) {
      lockFile.lock();
      if (!Files.exists(markerFile)) {
        extractDistribution(distributionFile);
      }
      installed = true;
      // The first command also creates the class archive, and says so on standard error.
      new CommandRunner(Map.of()).expectSuccess("--version");
      Files.writeString(markerFile, "");
    }
  }

  private static void extractDistribution(Path distributionFile) throws IOException {
    Directories.deleteRecursively(INSTALLATION_DIRECTORY);
    Files.createDirectory(INSTALLATION_DIRECTORY);
    Process tar =
        new ProcessBuilder("tar", "-xzf", distributionFile.toString(), "--strip-components=1")
            .directory(INSTALLATION_DIRECTORY.toFile())
            .start();
    String errorOutput = new String(tar.getErrorStream().readAllBytes(), UTF_8);
    assertThat(tar.onExit().join().exitValue()).as(errorOutput).isZero();
  }
}
