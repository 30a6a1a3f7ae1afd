package io.chainfs.cli.audit;

import static java.util.stream.Collectors.joining;

import io.chainfs.client.BlockLocation;
import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsInputStream;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.CreateOptions;
import io.chainfs.client.FileStatus;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Makes and records the calls on one file. It judges no result. Thread-safe. */
final class RecordedFile {
  private interface StreamOpener {
    ChainFsOutputStream openStream() throws IOException;
  }

  private final Recorder recorder;
  private final String subject;
  private final Content content;
  private final Map<Integer, RecordedWriter> writers = new ConcurrentHashMap<>();
  private final AtomicInteger lastWriterId = new AtomicInteger();
  private volatile String path;

  RecordedFile(Recorder recorder, String pathPrefix) {
    this(recorder, pathPrefix + ".a", false, 0);
  }

  RecordedFile(Recorder recorder, String subject, boolean renamed, int lastWriterId) {
    this.recorder = recorder;
    this.subject = subject;
    this.lastWriterId.set(lastWriterId);
    content = Content.forSubject(subject);
    path = renamed ? subject + ".b" : subject;
  }

  long getWrittenLength() {
    return writers.values().stream().mapToLong(RecordedWriter::getWrittenLength).max().orElse(0);
  }

  Optional<RecordedWriter> create(ChainFsClient client, long blockSize) {
    return openWriter(() -> client.create(path, CreateOptions.DEFAULT.withBlockSize(blockSize)));
  }

  /** May be called at most 254 times. */
  Optional<RecordedWriter> append(ChainFsClient client) {
    return openWriter(() -> client.append(path));
  }

  void recoverLease(ChainFsClient client) {
    recordCall(Operation.RECOVER_LEASE, 0, unused -> client.recoverLease(path));
  }

  /** Must not run concurrently with other calls that use the path. */
  void rename(ChainFsClient client) {
    recordCall(
        Operation.RENAME,
        0,
        unused -> {
          client.rename(subject, subject + ".b");
          path = subject + ".b";
        });
  }

  void delete(ChainFsClient client) {
    recordCall(Operation.DELETE, 0, unused -> client.delete(path));
  }

  void readStatus(ChainFsClient client) {
    recordCall(Operation.STATUS, 0, invocation -> setStatus(invocation, client.getStatus(path)));
  }

  void readDirectoryEntry(ChainFsClient client) {
    int separatorIndex = path.lastIndexOf('/');
    String directory = path.substring(0, separatorIndex);
    String startAfter = path.substring(separatorIndex + 1, path.length() - 1);
    recordCall(
        Operation.STATUS,
        0,
        invocation -> {
          List<FileStatus> entries = client.listDirectory(directory, startAfter, 1).entries();
          if (entries.isEmpty() || !entries.get(0).path().equals(path)) {
            throw new ChainFsException(ErrorCode.FILE_NOT_FOUND, "the listing omits " + path);
          }
          setStatus(invocation, entries.get(0));
          if (!Audit.USES_VERSION_1_API && entries.get(0).lengthIsLowerBound()) {
            invocation.detail = Call.LOWER_BOUND;
          }
        });
  }

  void locateBlocks(ChainFsClient client) {
    recordCall(
        Operation.LOCATE,
        0,
        invocation -> {
          List<BlockLocation> blocks = client.getBlockLocations(path);
          invocation.length = blocks.stream().mapToLong(BlockLocation::length).sum();
          invocation.detail = blocks.stream().map(RecordedFile::formatBlock).collect(joining(" "));
        });
  }

  void readTail(ChainFsClient client, long byteCount) {
    recordRead(Operation.READ, client, byteCount, () -> false);
  }

  void followTail(ChainFsClient client, BooleanSupplier shouldContinue) {
    recordRead(Operation.FOLLOW, client, 1 << 16, shouldContinue);
  }

  void readFinalContent(ChainFsClient client) {
    recordRead(Operation.FINAL_READ, client, Long.MAX_VALUE, () -> false);
  }

  void awaitRepair(ChainFsClient client, long deadlineNanos) {
    recordCall(
        Operation.CHECK_REPLICAS,
        0,
        invocation -> {
          while ((invocation.length = client.getAdmin().checkFile(path).getProblemsCount()) > 0
              && recorder.getTimeNanos() < deadlineNanos) {
            LockSupport.parkNanos(200_000_000);
          }
        });
  }

  private void recordRead(
      Operation operation, ChainFsClient client, long tailBytes, BooleanSupplier shouldContinue) {
    recordCall(
        operation,
        0,
        invocation -> {
          List<Run> runs = new ArrayList<>();
          byte[] buffer = new byte[1 << 16];
          try (ChainFsInputStream input = client.open(path)) {
            invocation.length = Math.max(0, input.getLength() - tailBytes);
            input.seek(invocation.length);
            while (true) {
              int byteCount = input.read(buffer);
              if (byteCount >= 0) {
                content.decodeBytes(buffer, invocation.length, byteCount, runs);
                invocation.length += byteCount;
              } else if (shouldContinue.getAsBoolean()) {
                input.awaitData(Duration.ofMillis(500));
              } else {
                return;
              }
            }
          } finally {
            invocation.detail = runs.stream().map(Run::toString).collect(joining(" "));
          }
        });
  }

  private Optional<RecordedWriter> openWriter(StreamOpener opener) {
    int writerId = lastWriterId.incrementAndGet();
    recordCall(
        Operation.OPEN_WRITER,
        writerId,
        invocation -> {
          ChainFsOutputStream stream = opener.openStream();
          invocation.length = stream.getLength();
          writers.put(writerId, new RecordedWriter(recorder, subject, content, writerId, stream));
        });
    return Optional.ofNullable(writers.get(writerId));
  }

  private void recordCall(Operation operation, int writerId, Recorder.Action action) {
    writers.values().forEach(RecordedWriter::recordLastFlush);
    Call call = recorder.runCall(operation, subject, writerId, action);
    writers.values().forEach(RecordedWriter::recordWrittenLength);
    recorder.writeCall(call);
  }

  private static void setStatus(Recorder.Invocation invocation, FileStatus status) {
    invocation.length = status.length();
    invocation.detail = status.open() ? "open" : "closed";
  }

  private static String formatBlock(BlockLocation block) {
    return "%d:%d:%d:%d:%d"
        .formatted(
            block.blockId(),
            block.stamp(),
            block.sealed() ? block.length() : -1,
            block.addresses().size(),
            Set.copyOf(block.addresses()).size());
  }
}
