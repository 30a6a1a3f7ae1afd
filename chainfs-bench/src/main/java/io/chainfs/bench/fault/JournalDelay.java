package io.chainfs.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainfs.bench.support.Cleanup;
import io.chainfs.bench.support.ClusterControl.Node;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Emulates slow journal devices: strace delays each synchronous write of the journal threads. */
final class JournalDelay {
  private static final String THREAD_NAME_PREFIX = "disk-LOG";

  private JournalDelay() {}

  /** Blocks until {@code endNanos}, on the {@link System#nanoTime} clock. */
  static void delayWrites(List<Node> nodes, Duration delay, long endNanos)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "strace",
                "-qq",
                "--output=/dev/null",
                "--trace=pwrite64",
                "--inject=pwrite64:delay_enter=" + TimeUnit.MICROSECONDS.convert(delay)));
    for (Node node : nodes) {
      findJournalThreadIds(node).forEach(threadId -> command.add("--attach=" + threadId));
    }
    Process tracer = new ProcessBuilder(command).start();
    try (Cleanup unused = Cleanup.register(tracer::destroy)) {
      if (tracer.waitFor(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          && tracer.exitValue() != 0) {
        throw new IOException(
            "slow-disk failed: "
                + new String(tracer.getErrorStream().readAllBytes(), UTF_8).strip());
      }
    }
    tracer.waitFor();
  }

  private static List<String> findJournalThreadIds(Node node) throws IOException {
    List<String> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + node.pid() + "/task"))) {
      for (Path thread : threads) {
        if (isJournalThread(thread)) {
          threadIds.add(String.valueOf(thread.getFileName()));
        }
      }
    }
    if (threadIds.isEmpty()) {
      throw new IOException("slow-disk failed: node=" + node.name() + " has no journal thread");
    }
    return threadIds;
  }

  private static boolean isJournalThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith(THREAD_NAME_PREFIX);
    } catch (IOException threadExited) {
      return false;
    }
  }
}
