package io.chainfs.bench.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Sends the POSIX signals that {@link ProcessHandle} lacks. */
public final class Signals {
  private Signals() {}

  /** Sends {@code signal}, such as {@code STOP}, to the process of the node {@code nodeName}. */
  public static void sendSignal(String signal, long pid, String nodeName) throws IOException {
    // The shell's built-in exists even where procps is not installed.
    Process process =
        new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG%s to %s: %s".formatted(signal, nodeName, output));
    }
  }
}
