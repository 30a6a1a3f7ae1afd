package io.chainfs.bench.wal;

import io.chainfs.bench.backend.BackendClient;
import io.chainfs.bench.explain.FlushExplainer;
import io.chainfs.bench.support.ContentFiles;
import io.chainfs.bench.support.ErrorLog;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Creates log files and retires them: closes, verifies and deletes. Thread-safe. */
final class LogFiles {
  private static final int MIN_HEADER_LENGTH = 64;
  private static final int WARM_UP_FILE_LENGTH = 200_000;

  private final WalOptions options;
  private final String directory;
  private final BackendClient verifierClient;
  private final FlushExplainer explainer;
  private final ErrorLog errors;
  private final LongAdder verifiedBytes = new LongAdder();

  LogFiles(
      WalOptions options,
      String directory,
      BackendClient verifierClient,
      FlushExplainer explainer,
      ErrorLog errors) {
    this.explainer = explainer;
    this.options = options;
    this.directory = directory;
    this.verifierClient = verifierClient;
    this.errors = errors;
  }

  /** Returns the header length of a writer's first file. */
  static long getPrefillLength(WalOptions options, int writerIndex) {
    long blockSize = options.getBlockSize();
    long runBytes =
        new RecordSchedule(options, writerIndex)
            .estimateBytes(options.warmup.plus(options.duration));
    long length =
        switch (options.prefill) {
          case NONE -> 0;
          case STAGGERED -> blockSize * writerIndex / options.writerCount;
          case FULL -> blockSize - runBytes - runBytes / 10;
        };
    return Math.max(MIN_HEADER_LENGTH, length);
  }

  LogFile createFile(BackendClient client, int writerIndex, int generation) throws IOException {
    return new LogFile(
        client,
        directory + "/log-" + writerIndex + "-" + generation,
        options.getBlockSize(),
        generation == 0 ? getPrefillLength(options, writerIndex) : MIN_HEADER_LENGTH,
        options.getFollowerCount(writerIndex));
  }

  /** Closes, verifies and deletes a file that its writer has left. A faulty file is not deleted. */
  void retireFile(LogFile file) throws IOException, InterruptedException {
    if (file.writtenLength > file.flushedLength) {
      file.output.abort();
    } else {
      errors.runTask("close " + file.path, file.output::close);
    }
    verifiedBytes.add(
        ContentFiles.verifyFile(
            verifierClient, file.path, file.flushedLength, file.writtenLength, length -> true));
    explainer.addFile(file.path, file.slowFlushes);
    if (!file.activeFollowers.await(options.drainTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new IOException(
          "a follower has not reached EOF of " + file.path + " at the drain timeout");
    }
    verifierClient.delete(file.path);
  }

  /** Runs the calls of a roll on a file that no writer uses. */
  void cycleWarmUpFile(BackendClient client, int writerIndex) throws IOException {
    LogFile file =
        new LogFile(
            client,
            directory + "/warm-up-" + writerIndex,
            options.getBlockSize(),
            WARM_UP_FILE_LENGTH,
            0);
    file.output.close();
    ContentFiles.verifyFile(
        verifierClient, file.path, file.flushedLength, file.writtenLength, length -> true);
    verifierClient.delete(file.path);
  }

  /** Closes and deletes a file that no writer has used. */
  void discardFile(LogFile file) throws IOException {
    file.output.close();
    verifierClient.delete(file.path);
  }

  long getVerifiedBytes() {
    return verifiedBytes.sum();
  }
}
