package io.chainfs.bench.chaos.workload;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of the data files. A closed file is read completely, retained while there is room,
 * so that it experiences later faults and repairs, read again and deleted. Thread-safe.
 */
final class FilePool {
  private static final int MAX_RETAINED_FILE_COUNT = 500;
  private static final long MAX_RETAINED_BYTES = 256 << 20;

  /** Shared by all writers, which would otherwise each connect to every storage node. */
  private static final int VERIFIER_COUNT = 8;

  /** Includes a size that is not a multiple of the checksum chunk. 0 is the cluster's default. */
  private static final long[] BLOCK_SIZES = {300_000, 1 << 20, 0};

  private record RetainedFile(String path, long maxLength) {}

  private final WorkloadContext context;
  private final List<RecordingClient> verifiers = new ArrayList<>();
  private final List<String> openPaths = new ArrayList<>();
  private final List<RetainedFile> retainedFiles = new ArrayList<>();
  private long retainedBytes;

  FilePool(WorkloadContext context) throws IOException {
    this.context = context;
    for (int index = 0; index < VERIFIER_COUNT; index++) {
      verifiers.add(context.connectRecordingClient());
    }
  }

  /** Retries under a new path each time, because a failed call may have created its file. */
  RecordingWriter createFile(RecordingClient client, String namePrefix)
      throws InterruptedException {
    long blockSize = BLOCK_SIZES[ThreadLocalRandom.current().nextInt(BLOCK_SIZES.length)];
    AtomicReference<@Nullable RecordingWriter> result = new AtomicReference<>();
    WorkloadContext.retryUntilSuccess(
        () -> {
          result.set(client.createFile(context.createUniquePath(namePrefix), blockSize));
          return result.get() != null;
        });
    RecordingWriter writer = requireNonNull(result.get());
    synchronized (this) {
      openPaths.add(writer.getPath());
    }
    return writer;
  }

  /** Closes the file of {@code writer}, by lease recovery if necessary, and retains it. */
  void closeFile(RecordingClient client, RecordingWriter writer) throws InterruptedException {
    if (writer.closeFile()) {
      retainFile(writer);
    } else {
      recoverFile(client, writer);
    }
  }

  /** Recovers the lease of a writer that has ended, and retains its file. */
  void recoverFile(RecordingClient client, RecordingWriter writer) throws InterruptedException {
    WorkloadContext.retryUntilSuccess(() -> client.recoverLease(writer.getPath()));
    retainFile(writer);
  }

  /** Prefers new files, so that short-lived files are not outnumbered by the logs. */
  synchronized Optional<String> selectOpenPath() {
    double ageFraction = Math.pow(ThreadLocalRandom.current().nextDouble(), 2);
    int index = openPaths.size() - 1 - (int) (ageFraction * openPaths.size());
    return index < 0 ? Optional.empty() : Optional.of(openPaths.get(index));
  }

  synchronized Optional<String> selectRetainedPath() {
    return retainedFiles.isEmpty()
        ? Optional.empty()
        : Optional.of(retainedFiles.get(selectRetainedIndex()).path());
  }

  synchronized List<String> listRetainedPaths() {
    return retainedFiles.stream().map(RetainedFile::path).toList();
  }

  private void retainFile(RecordingWriter writer) throws InterruptedException {
    RecordingClient client = verifiers.get(ThreadLocalRandom.current().nextInt(VERIFIER_COUNT));
    WorkloadContext.retryUntilSuccess(() -> client.readFile(writer.getPath()));
    for (String path : addAndEvict(new RetainedFile(writer.getPath(), writer.getLength()))) {
      WorkloadContext.retryUntilSuccess(() -> client.readFile(path));
      WorkloadContext.retryUntilSuccess(() -> client.deleteFile(path));
    }
  }

  /** Returns the evicted paths. Random eviction lets some files become much older than others. */
  private synchronized List<String> addAndEvict(RetainedFile file) {
    openPaths.remove(file.path());
    retainedFiles.add(file);
    retainedBytes += file.maxLength();
    List<String> evictedPaths = new ArrayList<>();
    while (retainedFiles.size() > MAX_RETAINED_FILE_COUNT || retainedBytes > MAX_RETAINED_BYTES) {
      RetainedFile evicted = retainedFiles.remove(selectRetainedIndex());
      retainedBytes -= evicted.maxLength();
      evictedPaths.add(evicted.path());
    }
    return evictedPaths;
  }

  private int selectRetainedIndex() {
    return ThreadLocalRandom.current().nextInt(retainedFiles.size());
  }
}
