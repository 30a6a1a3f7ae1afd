package io.chainfs.simulation.workload;

import io.chainfs.client.AsyncClient;
import io.chainfs.protocol.message.TrashSelection;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.history.FileRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Creates, appends to, takes over and deletes files. A session covers one lease. */
final class WriterActor extends Actor {
  private static final int MAX_FILE_COUNT = 8;
  private static final int BULK_RECORD_BYTES = 1_100_000;
  private static final int BULK_BLOCK_BYTES = 600 << 10;
  private static final List<Integer> BLOCK_SIZES = List.of(4096, 10_000, 30_000, 64 << 10, 1 << 20);

  private final Supplier<String> pathGenerator;

  WriterActor(Workload workload, ClientHost host) {
    super(workload, host);
    pathGenerator = workload::generatePath;
  }

  @Override
  CompletableFuture<?> runSession() {
    Optional<FileRecord> existingFile = chooseFile();
    boolean mayCreate = history.listExistingFiles().size() < MAX_FILE_COUNT;
    if (existingFile.isEmpty() || (mayCreate && sampler.chooseBoolean(0.4))) {
      FileRecord file = new FileRecord(pathGenerator.get());
      return recordFailure(file, sampler.chooseBoolean(0.01) ? streamFile(file) : createLog(file));
    }
    FileRecord file = existingFile.get();
    return recordFailure(file, sampler.chooseBoolean(0.1) ? deleteFile(file) : appendToLog(file));
  }

  private CompletableFuture<?> createLog(FileRecord file) {
    return recordWriter(file, host.create(file.getPath(), sampler.choose(BLOCK_SIZES)))
        .thenCompose(this::writeLog);
  }

  private CompletableFuture<?> streamFile(FileRecord file) {
    return recordWriter(file, host.create(file.getPath(), BULK_BLOCK_BYTES))
        .thenCompose(
            writer -> writer.write(BULK_RECORD_BYTES).thenCompose(written -> writeLog(writer)));
  }

  private CompletableFuture<?> appendToLog(FileRecord file) {
    CompletableFuture<?> recovery = CompletableFuture.completedFuture(null);
    if (sampler.chooseBoolean(0.4)) {
      file.recordRecoveryRequest();
      recovery =
          host.recoverLease(file.getPath())
              .thenRun(() -> file.recordRecoveryEnd(simulation.nanoTime()));
    }
    return recovery
        .thenCompose(recovered -> recordWriter(file, host.append(file.getPath())))
        .thenCompose(this::writeLog);
  }

  private CompletableFuture<?> deleteFile(FileRecord file) {
    file.recordDeletionRequest();
    String path = file.getPath();
    String parent = path.substring(0, path.lastIndexOf('/'));
    int choice = sampler.chooseInt(0, 3);
    AsyncClient client = host.getClient();
    if (choice < 2) {
      return client
          .delete(choice == 0 ? path : parent, /* recursive= */ true)
          .thenRun(() -> file.recordDeletion(/* inTrash= */ false));
    }
    if (choice == 2) {
      return client
          .moveToTrash(path, /* recursive= */ false)
          .thenRun(() -> file.recordDeletion(/* inTrash= */ true));
    }
    return client
        .moveToTrash(parent, /* recursive= */ true)
        .thenRun(() -> file.recordDeletion(/* inTrash= */ false))
        .thenCompose(
            moved -> client.purgeTrash(TrashSelection.newBuilder().setPath(parent).build()));
  }

  private CompletableFuture<RecordedWriter> recordWriter(
      FileRecord file, CompletableFuture<ClientHost.OpenedWriter> call) {
    long requestNanos = simulation.nanoTime();
    return call.thenApply(opened -> new RecordedWriter(history, file, opened, requestNanos));
  }

  private CompletableFuture<Void> writeLog(RecordedWriter writer) {
    return writeRecords(
        writer, sampler.chooseLogUniform(1, 200) - 1, sampler.chooseLogUniform(100, 16_000));
  }

  private CompletableFuture<Void> writeRecords(
      RecordedWriter writer, int recordCount, int maxRecordBytes) {
    if (recordCount == 0 || isStopping()) {
      return endLease(writer);
    }
    return writer
        .write(sampler.chooseLogUniform(1, maxRecordBytes))
        .thenCompose(written -> flushAtRandom(writer))
        .thenCompose(flushed -> sleepMillis(1, 400))
        .thenCompose(elapsed -> writeRecords(writer, recordCount - 1, maxRecordBytes));
  }

  /** Awaits a flush, leaves it running, or omits it. */
  private CompletableFuture<Void> flushAtRandom(RecordedWriter writer) {
    CompletableFuture<Void> completed = CompletableFuture.completedFuture(null);
    CompletableFuture<Void> flush = sampler.chooseBoolean(0.8) ? writer.flush() : completed;
    return sampler.chooseBoolean(0.6) ? flush : completed;
  }

  private CompletableFuture<Void> endLease(RecordedWriter writer) {
    if (sampler.chooseBoolean(0.6)) {
      return writer.close();
    }
    writer.abort();
    return CompletableFuture.completedFuture(null);
  }
}
