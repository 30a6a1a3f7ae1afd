package io.chainfs.bench.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.bench.backend.BackendConfiguration;
import io.chainfs.bench.support.JavaProcess;
import io.chainfs.bench.support.Tasks;
import io.chainfs.bench.workload.Target;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintStream;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A {@link LocalWriterGroup} in a child JVM with the options and class path of this one. The two
 * exchange serialized objects as prefixed lines on the child's standard input and output. Other
 * output lines, such as JVM logs, go to standard error.
 */
public final class WorkerProcess implements WriterGroup {
  private static final String MESSAGE_PREFIX = "chainfs-bench-message:";

  private record Job(
      WalOptions options, int processIndex, BackendConfiguration backend, String directory)
      implements Serializable {}

  private record Ready() implements Serializable {}

  private final JavaProcess child;
  private final BufferedReader input;
  private final PrintStream output;
  private final FutureTask<WalResult> result;

  WorkerProcess(WalOptions options, int processIndex, Target target) throws IOException {
    child =
        new JavaProcess(
            JavaProcess.buildCommand(
                    ManagementFactory.getRuntimeMXBean().getInputArguments(),
                    JavaProcess.getCurrentClassPath(),
                    WorkerProcess.class.getName(),
                    List.of())
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    input = child.getProcess().inputReader(UTF_8);
    output = new PrintStream(child.getProcess().getOutputStream(), false, UTF_8);
    result = new FutureTask<>(() -> receiveMessage(input, WalResult.class));
    sendMessage(output, new Job(options, processIndex, target.backend(), target.runDirectory()));
  }

  /** The entry point of the child. It exits when its parent does. */
  public static void main(String[] arguments) throws InterruptedException {
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> System.exit(1)));
    try {
      runJob(new BufferedReader(new InputStreamReader(System.in, UTF_8)));
    } catch (IOException error) {
      System.err.println("bench worker: " + error.getMessage());
      System.exit(1);
    }
    System.exit(0);
  }

  private static void runJob(BufferedReader input) throws IOException, InterruptedException {
    Job job = receiveMessage(input, Job.class);
    try (WriterGroup group =
        new LocalWriterGroup(
            job.options(), job.processIndex(), job.backend().createBackend(), job.directory())) {
      group.prepare();
      sendMessage(System.out, new Ready());
      group.start(receiveMessage(input, Instant.class));
      sendMessage(System.out, group.awaitResult());
    }
  }

  @Override
  public long getPid() {
    return child.getProcess().pid();
  }

  @Override
  public void prepare() throws IOException {
    receiveMessage(input, Ready.class);
  }

  @Override
  public void start(Instant loadStart) throws IOException {
    sendMessage(output, loadStart);
    // Reads during the load, so that a full pipe never blocks the child.
    Tasks.startThread(Tasks.createDaemonFactory("worker-output"), result);
  }

  @Override
  public WalResult awaitResult() throws IOException, InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException error) {
      throw new IOException("worker pid=" + getPid() + " failed: " + error.getCause(), error);
    }
  }

  @Override
  public void close() {
    child.close();
  }

  private static void sendMessage(PrintStream output, Serializable message) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream objects = new ObjectOutputStream(bytes)) {
      objects.writeObject(message);
    }
    output.println(MESSAGE_PREFIX + Base64.getEncoder().encodeToString(bytes.toByteArray()));
    output.flush();
  }

  private static <T> T receiveMessage(BufferedReader input, Class<T> type) throws IOException {
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      if (!line.startsWith(MESSAGE_PREFIX)) {
        System.err.println(line);
        continue;
      }
      byte[] bytes = Base64.getDecoder().decode(line.substring(MESSAGE_PREFIX.length()));
      try (ObjectInputStream objects = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
        return type.cast(objects.readObject());
      } catch (ClassNotFoundException error) {
        throw new IOException("the worker process has a different class path", error);
      }
    }
    throw new EOFException("a benchmark process exited before sending " + type.getSimpleName());
  }
}
