package io.chainfs.bench.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code chainfs mount} on a temporary directory, with the JVM options of this process. A shell
 * kills and unmounts it when this process closes a pipe, so even SIGKILL leaves no mount behind.
 */
public final class MountProcess implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MountProcess.class);
  private static final String SUPERVISOR_SCRIPT =
      """
      "$@" </dev/null &
      exec &>/dev/null
      trap '' HUP INT TERM
      read -r
      kill -KILL %1
      wait
      fusermount3 -u -z "$0"
      rmdir "$0"
      """;

  private final Path directory = Files.createTempDirectory("chainfs-mount-");
  private final List<String> command = new ArrayList<>();
  private final List<Process> supervisors = new ArrayList<>();
  private ProcessHandle process;

  /** Mounts {@code path} of the cluster at {@code uri}. */
  public MountProcess(
      String uri, String path, Map<String, String> clientSettings, String... options)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("mount", "--uri", uri, path, directory.toString()));
    clientSettings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    arguments.addAll(List.of(options));
    command.addAll(List.of("bash", "-c", SUPERVISOR_SCRIPT, directory.toString()));
    command.addAll(
        JavaProcess.buildCommand(
                ManagementFactory.getRuntimeMXBean().getInputArguments(),
                JavaProcess.getCurrentClassPath(),
                "io.chainfs.cli.Main",
                arguments)
            .command());
    process = startProcess();
  }

  public Path getDirectory() {
    return directory;
  }

  public ProcessHandle getProcess() {
    return process;
  }

  /** Starts a successor on the same directory. */
  public void restart() throws IOException {
    process = startProcess();
  }

  @Override
  public void close() throws IOException {
    for (Process supervisor : supervisors) {
      supervisor.getOutputStream().close();
    }
    supervisors.forEach(supervisor -> supervisor.onExit().join());
  }

  private ProcessHandle startProcess() throws IOException {
    Process supervisor = new ProcessBuilder(command).redirectErrorStream(true).start();
    supervisors.add(supervisor);
    BufferedReader output = supervisor.inputReader(UTF_8);
    List<String> lines = new ArrayList<>();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.contains("Mounted ")) {
        Tasks.startThread(
            Tasks.createDaemonFactory("mount-log"),
            () -> output.lines().forEach(entry -> LOGGER.info("{}: {}", directory, entry)));
        return supervisor.children().findFirst().orElseThrow();
      }
      lines.add(line);
    }
    close();
    throw new IOException("the mount did not start: " + String.join("; ", lines));
  }
}
