package io.chainfs.client;

import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.transport.EventLoop;
import java.util.concurrent.CompletableFuture;

/** An append that can give up its lease without storing its buffered bytes. Thread-safe. */
public final class AbandonableAppend {
  private final EventLoop loop;
  private final AsyncClient client;
  private final FileWriter writer;
  private final ChainFsOutputStream output;

  AbandonableAppend(EventLoop loop, AsyncClient client, FileWriter writer) {
    this.loop = loop;
    this.client = client;
    this.writer = writer;
    output = new ChainFsOutputStream(writer);
  }

  public ChainFsOutputStream getOutput() {
    return output;
  }

  /**
   * Aborts the stream, and completes once the recovery of its lease has started. Fails with {@code
   * LEASE_LOST}, and fences nobody, if that lease has already ended.
   */
  public CompletableFuture<LeaseRecoveryStatus> abandonAsync() {
    output.abort();
    return LoopCalls.translateFailure(
        LoopCalls.submit(loop, client.getMetadataTimeout(), () -> client.startOwnRecovery(writer)));
  }
}
