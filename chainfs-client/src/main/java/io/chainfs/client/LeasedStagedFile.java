package io.chainfs.client;

import io.chainfs.client.error.LeaseLostException;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.message.WriterHandle;
import io.chainfs.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A staged file that has no name, and exists only as long as its lease. */
final class LeasedStagedFile implements StagedFile {
  interface Publication<T> {
    T publishFile(WriterHandle handle) throws IOException;
  }

  private final EventLoop loop;
  private final AsyncClient client;
  private final String path;
  private final WriterHandle handle;
  private final ChainFsOutputStream output;
  private final CompletableFuture<Void> leaseRelease = new CompletableFuture<>();
  private volatile boolean finished;

  private LeasedStagedFile(EventLoop loop, AsyncClient client, String path, FileWriter writer) {
    this.loop = loop;
    this.client = client;
    this.path = path;
    handle = writer.getHandle();
    writer.retainLease(leaseRelease);
    output = new ChainFsOutputStream(writer);
  }

  static StagedFile create(
      EventLoop loop,
      AsyncClient client,
      String path,
      Function<AsyncClient, CompletableFuture<FileWriter>> creation)
      throws IOException {
    return create(loop, client, client, path, creation);
  }

  /** {@code publisher} has the preconditions of the publication. */
  static StagedFile create(
      EventLoop loop,
      AsyncClient client,
      AsyncClient publisher,
      String path,
      Function<AsyncClient, CompletableFuture<FileWriter>> creation)
      throws IOException {
    FileWriter writer =
        LoopCalls.callCancelable(
            client,
            creation,
            unclaimed -> {
              unclaimed.abort();
              loop.execute(() -> discardFile(client, unclaimed.getHandle()));
            });
    return new LeasedStagedFile(loop, publisher, path, writer);
  }

  @Override
  public ChainFsOutputStream getOutput() {
    return output;
  }

  @Override
  public void publish(boolean keepAttributes) throws IOException {
    publishWith(
        staged ->
            LoopCalls.callCancelable(client, scope -> scope.publish(staged, path, keepAttributes)));
  }

  <T> T publishWith(Publication<T> publication) throws IOException {
    output.close();
    T result = publication.publishFile(handle);
    finished = true;
    leaseRelease.complete(null);
    return result;
  }

  @Override
  public void close() throws IOException {
    if (finished) {
      return;
    }
    output.abort();
    leaseRelease.complete(null);
    try {
      LoopCalls.call(loop, client.getMetadataTimeout(), () -> discardFile(client, handle));
    } catch (LeaseLostException e) {
      // The file was freed with its lease, or published by a call whose response was lost.
    }
    finished = true;
  }

  private static CompletableFuture<?> discardFile(AsyncClient client, WriterHandle handle) {
    return client.withPreconditions(List.of()).discard(handle);
  }
}
