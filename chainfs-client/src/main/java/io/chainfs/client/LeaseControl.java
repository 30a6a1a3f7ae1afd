package io.chainfs.client;

import io.chainfs.client.error.Errors;
import io.chainfs.client.internal.write.FileWriter;
import io.chainfs.protocol.ChainFsException;
import java.io.IOException;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations on leases that a POSIX descriptor needs beyond an output stream. Thread-safe.
 *
 * <p>This class is not part of the API. It is public only for the mount.
 */
public final class LeaseControl {
  /** The feature level that the truncations and {@link #setModificationTime} need. */
  public static final int FEATURE_LEVEL = 6;

  private final AsyncClient client;

  LeaseControl(AsyncClient client) {
    this.client = client;
  }

  /**
   * Shortens a closed file and takes its lease in one mutation, as a resumable writer. A truncation
   * of over 16,384 blocks continues in further mutations, under that lease.
   */
  public ChainFsOutputStream truncateFile(String path, UUID writerId, long length)
      throws IOException {
    PathArguments.checkEncoding(path);
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope -> createWriters(scope).truncateFile(path, writerId.toString(), length),
            FileWriter::close));
  }

  /**
   * Ends {@code output}, shortens its file and returns a new stream. No other writer can come in
   * between, and the file may have been renamed.
   */
  public ChainFsOutputStream truncateFile(ChainFsOutputStream output, UUID writerId, long length)
      throws IOException {
    FileWriter writer = output.getWriter();
    writer.markKeepingLease();
    output.close();
    return new ChainFsOutputStream(
        LoopCalls.callCancelable(
            client,
            scope ->
                createWriters(scope).truncateFile(writer.getHandle(), writerId.toString(), length),
            FileWriter::close));
  }

  /**
   * Asks the leader whether the lease still exists, and fails the stream if not. Without a chain, a
   * stream otherwise learns that only from its periodic renewal.
   */
  public CompletableFuture<?> checkLeaseAsync(ChainFsOutputStream output) {
    FileWriter writer = output.getWriter();
    return LoopCalls.submit(writer.getEventLoop(), client.getMetadataTimeout(), writer::renewLease);
  }

  /** Returns the error that has ended {@code output}, if any. */
  public @Nullable IOException findFailure(ChainFsOutputStream output) {
    ChainFsException failure = output.getWriter().getFailure();
    return failure == null ? null : Errors.createTypedException(failure);
  }

  /**
   * Returns the capacity of the block that came with the lease. It is 0 if a quota is exhausted, or
   * if too few storage nodes are available.
   */
  public long getInitialCapacity(ChainFsOutputStream output) {
    return output.getWriter().getInitialCapacity();
  }

  /**
   * Makes the close of {@code output} store the time of its last write instead of the current time.
   *
   * @param time null keeps the file's modification time
   */
  public void setModificationTime(ChainFsOutputStream output, @Nullable Instant time) {
    output.getWriter().setModificationTimeMillis(time == null ? 0 : time.toEpochMilli());
  }

  private static ResumableWriters createWriters(AsyncClient scope) {
    return new ResumableWriters(scope, scope.getMetadataTimeout());
  }
}
