package io.chainfs.bench.bookkeeper;

import io.chainfs.bench.backend.BackendClient;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeper.DigestType;

/** One BookKeeper client. Ensemble size, write quorum and ack quorum are all 3. */
final class BookKeeperClient implements BackendClient {
  private static final int REPLICA_COUNT = 3;
  private static final byte[] EMPTY_PASSWORD = new byte[0];

  interface Call<T> {
    T run() throws IOException, BKException, ExecutionException, InterruptedException;
  }

  private final BookKeeper client;
  private final Map<String, Long> ledgerIdsByPath;

  BookKeeperClient(BookKeeper.Builder builder, Map<String, Long> ledgerIdsByPath)
      throws IOException {
    this.ledgerIdsByPath = ledgerIdsByPath;
    client = runCall(builder::build);
  }

  /** Converts the checked exceptions of BookKeeper's blocking API. */
  static <T> T runCall(Call<T> call) throws IOException {
    try {
      return call.run();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IOException(error);
    } catch (BKException | ExecutionException error) {
      throw new IOException(error);
    }
  }

  @Override
  public Output create(String path, long blockSize) throws IOException {
    var ledger =
        runCall(
            () ->
                client.createLedger(
                    REPLICA_COUNT,
                    REPLICA_COUNT,
                    REPLICA_COUNT,
                    DigestType.CRC32C,
                    EMPTY_PASSWORD));
    ledgerIdsByPath.put(path, ledger.getId());
    return new LedgerOutput(ledger);
  }

  @Override
  public InputStream open(String path) throws IOException {
    Long ledgerId = ledgerIdsByPath.get(path);
    if (ledgerId == null) {
      throw new FileNotFoundException(path);
    }
    return new LedgerInputStream(
        runCall(() -> client.openLedger(ledgerId, DigestType.CRC32C, EMPTY_PASSWORD)));
  }

  /** Has no effect on a directory, because the log workload deletes each of its files. */
  @Override
  public void delete(String path) throws IOException {
    Long ledgerId = ledgerIdsByPath.remove(path);
    if (ledgerId != null) {
      runCall(() -> client.newDeleteLedgerOp().withLedgerId(ledgerId).execute().get());
    }
  }

  @Override
  public void close() throws IOException {
    runCall(
        () -> {
          client.close();
          return client;
        });
  }
}
