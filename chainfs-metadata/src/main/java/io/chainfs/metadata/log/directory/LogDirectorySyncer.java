package io.chainfs.metadata.log.directory;

import io.chainfs.metadata.kv.DurableFiles;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Syncs the directory of the Ratis log. Ratis creates segments and renames its vote file without
 * doing so, and a power loss could revert either after it was acknowledged.
 */
public final class LogDirectorySyncer {
  /** Performs {@code fsync}. */
  public interface SyncFunction {
    void sync(Path path) throws IOException;
  }

  private final Path logDirectory;
  private final SyncFunction syncFunction;
  private final Consumer<Throwable> fatalErrorHandler;
  private @Nullable Path syncedOpenSegment;
  private @Nullable IOException failure;
  private @Nullable Object syncedVote;
  private final AtomicLong segmentStepCount = new AtomicLong();

  public LogDirectorySyncer(
      Path logDirectory, SyncFunction syncFunction, Consumer<Throwable> fatalErrorHandler) {
    this.logDirectory = logDirectory;
    this.syncFunction = syncFunction;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** A failure is permanent, because a later sync would not prove durability. */
  public synchronized void sync() throws IOException {
    if (failure != null) {
      throw failure;
    }
    try {
      syncFunction.sync(logDirectory);
    } catch (ClosedByInterruptException e) {
      // Ratis interrupts its log writer when it closes.
      throw e;
    } catch (IOException e) {
      failure = new IOException("sync of " + logDirectory + " failed: " + e.getMessage(), e);
      fatalErrorHandler.accept(failure);
      throw e;
    }
  }

  /** {@code vote} identifies, by equality, the content that the vote file had before this call. */
  public synchronized void syncIfVoteChanged(Object vote) throws IOException {
    if (!vote.equals(syncedVote)) {
      sync();
      syncedVote = vote;
    }
  }

  /** Closing a segment renames it, so the common case costs one {@code stat}. */
  public synchronized void syncIfSegmentChanged() throws IOException {
    if (syncedOpenSegment == null || !Files.exists(syncedOpenSegment)) {
      // The log writer has just synced the segment's header.
      segmentStepCount.incrementAndGet();
      sync();
      segmentStepCount.incrementAndGet();
      syncedOpenSegment =
          DurableFiles.listDirectory(logDirectory).stream()
              .filter(file -> file.getFileName().toString().startsWith(SegmentFile.OPEN_PREFIX))
              .findFirst()
              .orElse(null);
    }
  }

  /** Grows with each of the syncs that precede that of a segment's first entry. Takes no lock. */
  public long getSegmentStepCount() {
    return segmentStepCount.get();
  }

  /** A truncation may create a new segment under the name of the synced one. */
  public synchronized void invalidateSegment() {
    syncedOpenSegment = null;
  }
}
