package io.chainfs.storage.store;

import io.chainfs.storage.replica.StoredReplica;
import io.chainfs.storage.volume.WorkClass;
import io.chainfs.transport.EventLoop;
import java.util.concurrent.CompletableFuture;

/** One run of {@link ReplicaStore#verifyReplica}. Its reads detect and report the damage. */
record SuffixVerification(
    EventLoop loop,
    StoredReplica replica,
    long end,
    WorkClass workClass,
    CompletableFuture<Boolean> result) {
  /** A longer suffix is read with the scrubber's priority. */
  private static final int MAX_FOREGROUND_BYTES = 128 << 10;

  static CompletableFuture<Boolean> verifySuffix(
      EventLoop loop, StoredReplica replica, long suffixBytes) {
    long end = replica.getDurableLength();
    WorkClass workClass =
        suffixBytes > MAX_FOREGROUND_BYTES ? WorkClass.BULK_VERIFICATION : WorkClass.VERIFICATION;
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    new SuffixVerification(loop, replica, end, workClass, result)
        .verifyRange(Math.max(0, end - suffixBytes));
    return result;
  }

  private void verifyRange(long offset) {
    if (offset >= end || !replica.isAvailable()) {
      result.complete(replica.isAvailable());
      return;
    }
    int length = (int) Math.min(StoredReplica.SCAN_READ_BYTES, end - offset);
    replica
        .read(offset, length, workClass)
        .whenComplete(
            loop.guardCallback(
                (chunks, error) -> {
                  if (error == null) {
                    chunks.data().release();
                    loop.execute(() -> verifyRange(offset + length));
                  } else if (replica.isAvailable()) {
                    result.completeExceptionally(error);
                  } else {
                    result.complete(false);
                  }
                }));
  }
}
