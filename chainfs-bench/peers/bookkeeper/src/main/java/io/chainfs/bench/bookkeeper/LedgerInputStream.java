package io.chainfs.bench.bookkeeper;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import org.apache.bookkeeper.client.LedgerEntry;
import org.apache.bookkeeper.client.LedgerHandle;

/** The concatenated entries of a closed ledger. */
final class LedgerInputStream extends InputStream {
  private static final int MAX_BATCH_ENTRIES = 500;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final LedgerHandle ledger;
  private Iterator<LedgerEntry> batch = Collections.emptyIterator();
  private ByteBuffer entry = ByteBuffer.allocate(0);
  private long nextEntryId;

  LedgerInputStream(LedgerHandle ledger) {
    this.ledger = ledger;
  }

  @Override
  public int read() throws IOException {
    return loadEntry() ? Byte.toUnsignedInt(entry.get()) : -1;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (!loadEntry()) {
      return -1;
    }
    int count = Math.min(length, entry.remaining());
    entry.get(buffer, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    BookKeeperClient.runCall(ledger.closeAsync()::get);
  }

  /** Returns false at the end of the ledger. */
  private boolean loadEntry() throws IOException {
    while (!entry.hasRemaining()) {
      long remainingCount = ledger.getLastAddConfirmed() + 1 - nextEntryId;
      if (remainingCount == 0) {
        return false;
      }
      if (!batch.hasNext()) {
        int entryCount = (int) Math.min(MAX_BATCH_ENTRIES, remainingCount);
        batch =
            BookKeeperClient.runCall(
                    () -> ledger.batchReadEntries(nextEntryId, entryCount, MAX_BATCH_BYTES))
                .asIterator();
      }
      entry = ByteBuffer.wrap(batch.next().getEntry());
      nextEntryId++;
    }
    return true;
  }
}
