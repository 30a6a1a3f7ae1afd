package io.chainfs.bench.support;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A child JVM that is killed on {@link #close} and when this JVM shuts down. */
public final class JavaProcess implements AutoCloseable {
  private final Process process;
  private final Cleanup killAction;

  public JavaProcess(ProcessBuilder builder) throws IOException {
    Process started = builder.start();
    process = started;
    killAction = Cleanup.register(() -> killProcess(started));
  }

  /** Builds a command for the Java installation that runs this process. */
  public static ProcessBuilder buildCommand(
      List<String> jvmOptions, String classPath, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  public static String getCurrentClassPath() {
    return System.getProperty("java.class.path");
  }

  public Process getProcess() {
    return process;
  }

  @Override
  public void close() {
    killProcess(process);
    killAction.cancel();
  }

  private static void killProcess(Process process) {
    process.destroyForcibly().onExit().join();
  }
}
