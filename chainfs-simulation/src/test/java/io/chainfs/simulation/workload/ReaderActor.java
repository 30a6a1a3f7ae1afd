package io.chainfs.simulation.workload;

import io.chainfs.client.LengthMode;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.cluster.SequentialReader;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.ReaderRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks for a file's length, or reads the file and then follows it for a while. */
final class ReaderActor extends Actor {
  ReaderActor(Workload workload, ClientHost host) {
    super(workload, host);
  }

  @Override
  CompletableFuture<?> runSession() {
    Optional<FileRecord> file = chooseFile();
    if (file.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    ReaderRecord record = ReaderRecord.capture(file.get());
    return recordFailure(
        file.get(), sampler.chooseBoolean(0.7) ? readLength(record) : readFile(record));
  }

  private CompletableFuture<?> readLength(ReaderRecord record) {
    return host.getClient()
        .getStatus(record.file().getPath(), LengthMode.FLUSHED)
        .thenAccept(status -> recordLength(record, status.length()));
  }

  private CompletableFuture<?> readFile(ReaderRecord record) {
    boolean following = sampler.chooseBoolean(0.5);
    return host.open(record.file().getPath())
        .thenCompose(
            reader ->
                (following
                        ? awaitGrowth(reader, 0, Duration.ZERO)
                        : CompletableFuture.completedFuture(0L))
                    .thenCompose(
                        length -> followFile(record, reader, sampler.chooseLogUniform(1, 20) - 1))
                    .whenComplete(
                        (result, error) -> {
                          reader.close();
                          byte[] content = reader.getContent();
                          history.publish(listener -> listener.onContentRead(record, content));
                          if (following) {
                            history.publish(
                                listener -> listener.onContentFollowed(record.file(), content));
                          }
                        }));
  }

  /** Every EOF must cover the flushes that returned before the open or the last refresh. */
  private CompletableFuture<Void> followFile(
      ReaderRecord record, SequentialReader reader, int waitCount) {
    return reader
        .advanceToEnd()
        .thenCompose(
            position -> {
              recordLength(record, position);
              if (waitCount == 0 || isStopping()) {
                return CompletableFuture.completedFuture(null);
              }
              boolean refresh = sampler.chooseBoolean(0.2);
              ReaderRecord nextRecord = refresh ? ReaderRecord.capture(record.file()) : record;
              CompletableFuture<Long> growth =
                  refresh
                      ? reader.getFile().refreshLength()
                      : awaitGrowth(reader, position, sampler.chooseMillis(10, 1000));
              return growth.thenCompose(length -> followFile(nextRecord, reader, waitCount - 1));
            });
  }

  private CompletableFuture<Long> awaitGrowth(
      SequentialReader reader, long position, Duration timeout) {
    return reader
        .getFile()
        .awaitGrowth(position, timeout)
        .thenCompose(
            length ->
                reader
                    .getFile()
                    .listBlocks(Math.max(0, length - 1), length, block -> block)
                    .thenApply(
                        blocks -> {
                          blocks.stream()
                              .filter(block -> !block.getSealed())
                              .forEach(
                                  block ->
                                      history.publish(
                                          listener ->
                                              listener.onBlockFollowed(
                                                  block, length - block.getFileOffset())));
                          return length;
                        }));
  }

  private void recordLength(ReaderRecord record, long length) {
    record.file().getWriters().get(record.latestEpoch()).recordObservedLength(length);
    history.publish(listener -> listener.onLengthReturned(record, length));
  }
}
