package io.chainfs.simulation.history;

import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The files of one run, and the listeners that check what happens to them. */
public final class History {
  private final Simulation simulation;
  private final List<HistoryListener> listeners;
  private final List<FileRecord> files = new ArrayList<>();
  private int restoreCount;

  public History(Simulation simulation, List<HistoryListener> listeners) {
    this.simulation = simulation;
    this.listeners = listeners;
    simulation
        .getNetwork()
        .addInterceptor(frame -> publish(listener -> listener.onFrameSent(frame)));
  }

  /** Returns the files that must exist, in the order of their creation. */
  public List<FileRecord> listExistingFiles() {
    return files.stream().filter(file -> !file.isDeletionRequested()).toList();
  }

  public List<FileRecord> listRestorableFiles() {
    return files.stream().filter(FileRecord::isRestorable).toList();
  }

  /** Returns the files that may still exist, because their deletion may have failed. */
  public List<FileRecord> listUnconfirmedDeletions() {
    return files.stream().filter(file -> file.isDeletionRequested() && !file.isDeleted()).toList();
  }

  public void addWriter(WriterRecord writer) {
    FileRecord file = writer.getFile();
    if (file.getWriters().isEmpty()) {
      files.add(file);
    }
    publish(listener -> listener.onWriterOpened(writer));
    file.getWriters().put(writer.getEpoch(), writer);
  }

  public void recordRestore() {
    restoreCount++;
    publish(HistoryListener::onMetadataRestored);
  }

  /** A restore may have shortened any file, so it fails the readers that have it open. */
  public <T> CompletableFuture<T> tolerateConcurrentRestore(CompletableFuture<T> call) {
    int previousCount = restoreCount;
    return call.exceptionallyCompose(
        error ->
            CompletableFuture.failedFuture(
                restoreCount > previousCount
                        && ChainFsException.from(error).getCode() == ErrorCode.FILE_TRUNCATED
                    ? new ChainFsException(ErrorCode.UNAVAILABLE, "the metadata was restored")
                    : error));
  }

  /** A listener's exception ends the run, even if the caller is the callback of a future. */
  public void publish(Consumer<HistoryListener> event) {
    try {
      listeners.forEach(event);
    } catch (AssertionError e) {
      abortRun(e);
    } catch (RuntimeException e) {
      abortRun(new AssertionError(e));
    }
  }

  public void abortRun(AssertionError error) {
    simulation.schedule(
        Duration.ZERO,
        () -> {
          throw error;
        });
  }
}
