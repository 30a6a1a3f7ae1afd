package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.FileReturn;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.Event.NamespaceCall;
import io.chainfs.bench.chaos.history.Event.NamespaceReturn;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.chaos.history.FileOperation;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.chaos.history.NamespaceEntry;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.bench.chaos.history.WriterContent;
import io.chainfs.protocol.message.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Builds a history of one data file and one namespace directory on four storage nodes. */
final class HistoryBuilder {
  static final long LEASE_TIMEOUT_MILLIS = 60_000;

  private static final String PATH = "/file";
  private static final String DIRECTORY = "/directory";

  private final List<HistoryEntry> entries = new ArrayList<>();
  private long timeMillis;
  private long lastCallId;

  HistoryBuilder(boolean externalFaults) {
    addEvent(new RunStarted(1, externalFaults, externalFaults ? 0 : 4, LEASE_TIMEOUT_MILLIS));
  }

  void addEvent(Event event) {
    entries.add(new HistoryEntry(timeMillis, event));
  }

  void advanceTime(long millis) {
    timeMillis += millis;
  }

  long startCall(FileOperation operation) {
    addEvent(new FileCall(++lastCallId, operation, PATH));
    return lastCallId;
  }

  void completeCall(long callId) {
    addEvent(new FileReturn(callId, null));
  }

  void addFailedCall(FileOperation operation, ErrorCode code) {
    addEvent(new FileReturn(startCall(operation), new Failure(code, "message")));
  }

  long openWriter(FileOperation operation, long startOffset) {
    long callId = startCall(operation);
    addEvent(new WriterOpened(callId, startOffset));
    completeCall(callId);
    return callId;
  }

  void addProgress(long writerId, long writtenLength, long flushedLength) {
    addEvent(new WriterProgress(writerId, writtenLength, flushedLength, 1));
  }

  void recoverLease() {
    completeCall(startCall(FileOperation.RECOVER_LEASE));
  }

  void addStatus(long length, boolean fileOpen) {
    long callId = startCall(FileOperation.GET_STATUS);
    addEvent(new LengthObserved(callId, length, fileOpen));
    completeCall(callId);
  }

  /** Adds the result of a read from offset 0 to EOF. */
  void addData(long callId, byte[]... parts) {
    CRC32C checksum = new CRC32C();
    Stream.of(parts).forEach(checksum::update);
    int length = Stream.of(parts).mapToInt(part -> part.length).sum();
    addEvent(new DataObserved(callId, 0, length, checksum.getValue(), true));
  }

  static byte[] generateBytes(long writerId, int startOffset, int endOffset) {
    byte[] bytes = new byte[endOffset - startOffset];
    WriterContent.create(PATH, writerId).fillBuffer(startOffset, bytes, bytes.length);
    return bytes;
  }

  long startNamespaceCall(NamespaceOperation operation, String path, String destination) {
    addEvent(new NamespaceCall(++lastCallId, DIRECTORY, operation, path, destination, 0700, 10));
    return lastCallId;
  }

  /** Completes a call whose result consists of the files at {@code paths}. */
  void completeNamespaceCall(long callId, String... paths) {
    Map<String, NamespaceEntry> files =
        Stream.of(paths)
            .collect(Collectors.toMap(path -> path, path -> new NamespaceEntry(false, 0700)));
    addEvent(new NamespaceReturn(callId, DIRECTORY, files, null));
  }

  void completeRead(long callId, String path, String content) {
    addEvent(
        new NamespaceReturn(
            callId, DIRECTORY, Map.of(path, NamespaceEntry.ofContent(content)), null));
  }

  String getContent(long callId) {
    return entries.stream()
        .flatMap(
            entry ->
                entry.event() instanceof NamespaceCall call && call.callId() == callId
                    ? Stream.of(call.generateContent())
                    : Stream.empty())
        .findFirst()
        .orElseThrow();
  }

  void failNamespaceCall(long callId, ErrorCode code) {
    addEvent(new NamespaceReturn(callId, DIRECTORY, Map.of(), new Failure(code, "message")));
  }

  List<HistoryEntry> getEntries() {
    return entries;
  }

  Set<String> findFailedCheckers() {
    HistoryChecker checker = new HistoryChecker();
    entries.forEach(checker::checkEntry);
    return checker.getFailedCheckerNames();
  }
}
