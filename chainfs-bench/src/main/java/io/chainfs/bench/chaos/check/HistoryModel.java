package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.BlockObserved;
import io.chainfs.bench.chaos.history.Event.DataObserved;
import io.chainfs.bench.chaos.history.Event.Failure;
import io.chainfs.bench.chaos.history.Event.FileCall;
import io.chainfs.bench.chaos.history.Event.FileReturn;
import io.chainfs.bench.chaos.history.Event.LengthObserved;
import io.chainfs.bench.chaos.history.Event.Observation;
import io.chainfs.bench.chaos.history.Event.RunStarted;
import io.chainfs.bench.chaos.history.Event.WriterClosing;
import io.chainfs.bench.chaos.history.Event.WriterEnded;
import io.chainfs.bench.chaos.history.Event.WriterOpened;
import io.chainfs.bench.chaos.history.Event.WriterProgress;
import io.chainfs.bench.chaos.history.FileOperation;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.protocol.message.ErrorCode;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state that the checkers share. It holds only existing files, writers and pending calls. */
final class HistoryModel {
  private final Map<String, FileModel> filesByPath = new HashMap<>();
  private final Map<Long, PendingCall> callsById = new LinkedHashMap<>();
  private final Map<Long, WriterModel> writersById = new LinkedHashMap<>();
  private @Nullable RunStarted run;

  RunStarted getRun() {
    if (run == null) {
      throw new IllegalArgumentException("the history does not start with RunStarted");
    }
    return run;
  }

  PendingCall getCall(long callId) {
    PendingCall call = callsById.get(callId);
    if (call == null) {
      throw new IllegalArgumentException("callId=" + callId + " is not pending");
    }
    return call;
  }

  WriterModel getWriter(long writerId) {
    WriterModel writer = writersById.get(writerId);
    if (writer == null) {
      throw new IllegalArgumentException("writerId=" + writerId + " is not open");
    }
    return writer;
  }

  Collection<PendingCall> getPendingCalls() {
    return callsById.values();
  }

  Collection<WriterModel> getOpenWriters() {
    return writersById.values();
  }

  void applyEntry(HistoryEntry entry) {
    Event event = entry.event();
    if (event instanceof RunStarted started) {
      run = started;
    } else if (event instanceof FileCall call) {
      applyCall(call, entry.timeMillis());
    } else if (event instanceof Observation observation) {
      applyObservation(getCall(observation.callId()), observation);
    } else if (event instanceof FileReturn result) {
      applyReturn(getCall(result.callId()), result.failure());
      callsById.remove(result.callId());
    } else if (event instanceof WriterProgress progress) {
      WriterModel writer = getWriter(progress.writerId());
      writer.writtenLength = progress.writtenLength();
      writer.flushedLength = progress.flushedLength();
      writer.file.durableLength = Math.max(writer.file.durableLength, progress.flushedLength());
    } else if (event instanceof WriterClosing closing) {
      WriterModel writer = getWriter(closing.writerId());
      writer.closeRequested = true;
      writer.fencedBeforeClose = writer.fencedLength != WriterModel.UNBOUNDED;
    } else if (event instanceof WriterEnded ended) {
      writersById.remove(ended.writerId());
    }
  }

  private void applyCall(FileCall call, long timeMillis) {
    if (call.operation() == FileOperation.CREATE) {
      filesByPath.computeIfAbsent(call.path(), FileModel::new);
    }
    FileModel file = filesByPath.get(call.path());
    if (file == null) {
      // A reader selected the path just before its deletion. Paths are never reused.
      file = new FileModel(call.path());
      file.deleteRequested = true;
    }
    if (call.operation() == FileOperation.DELETE) {
      file.deleteRequested = true;
    } else if (call.operation() == FileOperation.RECOVER_LEASE) {
      file.startedRecoveryCount++;
      file.writers.forEach(writer -> writer.recoveryRequested = true);
    }
    callsById.put(call.callId(), PendingCall.create(call, timeMillis, file));
  }

  private void applyObservation(PendingCall call, Observation observation) {
    FileModel file = call.file();
    if (observation instanceof WriterOpened opened) {
      file.recordClosedLength(file.writers.size(), opened.startOffset());
      WriterModel writer = new WriterModel(call, opened.startOffset());
      file.writers.add(writer);
      writersById.put(writer.writerId, writer);
    } else if (observation instanceof LengthObserved length) {
      call.recordObservedLength(length.length());
      if (!length.fileOpen()) {
        file.recordClosedLength(call.writerCount(), length.length());
      }
    } else if (observation instanceof DataObserved data) {
      call.recordObservedLength(data.endOffset());
    } else if (observation instanceof BlockObserved block && !block.sealed()) {
      file.recordPipeline(block);
    }
  }

  private void applyReturn(PendingCall call, @Nullable Failure failure) {
    FileModel file = call.file();
    FileOperation operation = call.call().operation();
    if (operation == FileOperation.RECOVER_LEASE && failure == null) {
      file.completedRecoveryCount++;
      for (WriterModel writer : file.writers.subList(0, call.writerCount())) {
        writer.fencedLength = Math.min(writer.fencedLength, writer.writtenLength);
      }
    }
    boolean deleted =
        operation == FileOperation.DELETE
            && (failure == null || failure.code() == ErrorCode.FILE_NOT_FOUND);
    if (deleted || (operation == FileOperation.CREATE && file.writers.isEmpty())) {
      filesByPath.remove(file.path);
    }
  }
}
