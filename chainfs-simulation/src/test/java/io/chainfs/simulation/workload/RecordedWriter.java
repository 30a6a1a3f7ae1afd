package io.chainfs.simulation.workload;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.simulation.cluster.ClientHost;
import io.chainfs.simulation.history.FileRecord;
import io.chainfs.simulation.history.History;
import io.chainfs.simulation.history.WriterRecord;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open file whose writes and results go into the history. */
public final class RecordedWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedWriter.class);

  private final History history;
  private final FileWriter writer;
  private final WriterRecord record;
  private boolean aborted;

  public RecordedWriter(
      History history, FileRecord file, ClientHost.OpenedWriter opened, long requestNanos) {
    this.history = history;
    this.writer = opened.writer();
    this.record = new WriterRecord(file, opened.lease(), requestNanos);
    history.addWriter(record);
  }

  public CompletableFuture<Void> write(int byteCount) {
    ByteBuffer content = ByteBuffer.allocate(byteCount);
    record.fillContent(record.getWrittenLength(), content);
    return recordFailure(writeRemainder(content.flip()));
  }

  public CompletableFuture<Void> flush() {
    return recordFlush(writer.flush());
  }

  public CompletableFuture<Void> close() {
    record.recordCloseRequest();
    return recordFlush(writer.close());
  }

  public void abort() {
    aborted = true;
    writer.abort();
  }

  private CompletableFuture<Void> writeRemainder(ByteBuffer content) {
    try {
      record.recordWrite(writer.write(content));
    } catch (ChainFsException e) {
      return CompletableFuture.failedFuture(e);
    }
    return content.hasRemaining()
        ? writer.whenWritable().thenCompose(writable -> writeRemainder(content))
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> recordFlush(CompletableFuture<Long> flush) {
    long requestedLength = record.getWrittenLength();
    return recordFailure(
        flush.thenAccept(
            length -> {
              LOG.debug("Flushed length={} under {}", length, record);
              record.getFile().recordFlush(length);
              history.publish(
                  listener -> listener.onFlushReturned(record, requestedLength, length));
            }));
  }

  private CompletableFuture<Void> recordFailure(CompletableFuture<Void> call) {
    return call.whenComplete(
        (result, error) -> {
          if (error != null && !aborted) {
            history.publish(
                listener -> listener.onWriterFailed(record, ChainFsException.from(error)));
          }
        });
  }
}
