import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Usage: LogReplayTime URI TLS_DIRECTORY write | read FIRST_INDEX COUNT. Writes 40 logs of 1 MB with
 * a flush per 300 bytes, or verifies some of them and prints the milliseconds for each.
 */
public final class LogReplayTime {
  private static final int LOG_COUNT = 40;
  private static final int RECORD_BYTES = 300;
  private static final int RECORD_COUNT = 3400;

  public static void main(String[] arguments) throws Exception {
    try (ChainFsClient client =
        ChainFsClient.connect(arguments[0], Map.of("tls.directory", arguments[1]))) {
      if (arguments[2].equals("write")) {
        writeLogs(client);
        return;
      }
      // Compiles the read path and opens the connections.
      for (int index = 0; index < 4 * LOG_COUNT; index++) {
        readFile(client, "/warm-" + index % LOG_COUNT);
      }
      int firstIndex = Integer.parseInt(arguments[3]);
      for (int index = firstIndex; index < firstIndex + Integer.parseInt(arguments[4]); index++) {
        long startNanos = System.nanoTime();
        byte[] content = readFile(client, "/log-" + index);
        System.out.print((System.nanoTime() - startNanos) / 1_000_000 + " ");
        if (!Arrays.equals(content, createContent(index))) {
          throw new AssertionError("wrong content of index=" + index);
        }
      }
      System.out.println();
    }
  }

  private static byte[] readFile(ChainFsClient client, String path) throws Exception {
    try (InputStream input = client.open(path)) {
      return input.readAllBytes();
    }
  }

  private static byte[] createContent(int index) {
    byte[] content = new byte[RECORD_BYTES * RECORD_COUNT];
    new java.util.Random(index).nextBytes(content);
    return content;
  }

  private static void writeLogs(ChainFsClient client) throws Exception {
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (int index = 0; index < LOG_COUNT; index++) {
      byte[] content = createContent(index);
      try (OutputStream output = client.create("/warm-" + index)) {
        output.write(content);
      }
      ChainFsOutputStream log = client.create("/log-" + index);
      writers.add(
          CompletableFuture.runAsync(() -> writeLog(log, content), task -> new Thread(task).start()));
    }
    writers.forEach(CompletableFuture::join);
  }

  private static void writeLog(ChainFsOutputStream log, byte[] content) {
    try (log) {
      for (int offset = 0; offset < content.length; offset += RECORD_BYTES) {
        log.write(content, offset, RECORD_BYTES);
        log.flush();
      }
    } catch (java.io.IOException error) {
      throw new java.io.UncheckedIOException(error);
    }
  }
}
