package io.chainfs.cli.audit;

import io.chainfs.client.ChainFsClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Logs that are written through gateways. Each method returns its file after the final read. */
record GatewayWorkload(
    Recorder recorder, List<String> gateways, Executor executor, BooleanSupplier running) {
  static final int FIRST_JAVA_WRITER_ID = 128;

  /** Nobody competes, so every resume must succeed. */
  RecordedFile writeLog(String path, ChainFsClient client) {
    GatewayLog log = new GatewayLog(recorder, path, gateways, 1);
    if (log.openFile(/* competing= */ false)) {
      log.writeRecords(500, running);
    }
    RecordedFile file = new RecordedFile(recorder, path, false, 1);
    file.readFinalContent(client);
    return file;
  }

  /** Gateway writers and a Java writer take the file from each other, and leases are recovered. */
  RecordedFile contendForLog(String path, ChainFsClient client) {
    RecordedFile file = new RecordedFile(recorder, path, false, FIRST_JAVA_WRITER_ID - 1);
    AtomicInteger lastWriterId = new AtomicInteger(1);
    GatewayLog firstWriter = new GatewayLog(recorder, path, gateways, 1);
    if (!firstWriter.openFile(/* competing= */ true)) {
      return file;
    }
    Runnable takeOver =
        () -> {
          GatewayLog log = new GatewayLog(recorder, path, gateways, lastWriterId.incrementAndGet());
          if (log.openFile(/* competing= */ true)) {
            log.writeRecords(60, running);
          }
        };
    Runnable recover =
        () -> {
          file.recoverLease(client);
          if (ThreadLocalRandom.current().nextBoolean()) {
            file.append(client).ifPresent(GatewayWorkload::writeRecord);
          }
          file.readTail(client, 1 << 16);
        };
    CompletableFuture.allOf(
            CompletableFuture.runAsync(() -> firstWriter.writeRecords(60, running), executor),
            repeatAction(takeOver),
            repeatAction(takeOver),
            repeatAction(recover))
        .join();
    file.recoverLease(client);
    file.readFinalContent(client);
    return file;
  }

  private CompletableFuture<Void> repeatAction(Runnable action) {
    return CompletableFuture.runAsync(
        () -> {
          for (int count = 0; count < 5 && running.getAsBoolean(); count++) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000_000));
            action.run();
          }
        },
        executor);
  }

  private static void writeRecord(RecordedWriter writer) {
    writer.writeBytes(100);
    writer.close();
  }
}
