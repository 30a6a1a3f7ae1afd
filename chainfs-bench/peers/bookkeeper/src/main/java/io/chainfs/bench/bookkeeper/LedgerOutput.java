package io.chainfs.bench.bookkeeper;

import io.chainfs.bench.backend.BackendClient;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.LedgerHandle;

/** Adds each write as an entry. Adds complete in order, so a flush waits for the last one. */
final class LedgerOutput implements BackendClient.Output {
  private final LedgerHandle ledger;
  private CompletableFuture<Long> lastAdd = CompletableFuture.completedFuture(-1L);

  LedgerOutput(LedgerHandle ledger) {
    this.ledger = ledger;
  }

  @Override
  public void write(byte[] buffer, int length) {
    lastAdd = ledger.appendAsync(Unpooled.wrappedBuffer(Arrays.copyOf(buffer, length)));
  }

  @Override
  public void flush() throws IOException {
    BookKeeperClient.runCall(lastAdd::get);
  }

  @Override
  public CompletableFuture<?> flushAsync() {
    return lastAdd;
  }

  @Override
  public void abort() {
    ledger.closeAsync();
  }

  @Override
  public void close() throws IOException {
    flush();
    BookKeeperClient.runCall(ledger.closeAsync()::get);
  }
}
