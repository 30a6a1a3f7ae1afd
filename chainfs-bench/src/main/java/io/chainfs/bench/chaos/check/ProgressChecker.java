package io.chainfs.bench.chaos.check;

import io.chainfs.bench.chaos.history.Event;
import io.chainfs.bench.chaos.history.Event.FileReturn;
import io.chainfs.bench.chaos.history.Event.FsckCompleted;
import io.chainfs.bench.chaos.history.Event.NamespaceReturn;
import io.chainfs.bench.chaos.history.Event.NodeFailed;
import io.chainfs.bench.chaos.history.Event.RunEnded;
import io.chainfs.bench.chaos.history.Event.TaskFailed;
import io.chainfs.bench.chaos.history.Event.WriterEnded;
import io.chainfs.bench.chaos.history.FileOperation;
import io.chainfs.bench.chaos.history.HistoryEntry;
import io.chainfs.bench.chaos.history.NamespaceOperation;
import io.chainfs.protocol.message.ErrorCode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all work completes after the faults, and that the final fsck is clean. Injected
 * faults are shorter than the clients' timeouts, so under them no call may fail either.
 */
final class ProgressChecker implements PromiseChecker {
  private boolean fsckCompleted;

  @Override
  public void checkEntry(HistoryEntry entry, HistoryModel model, Consumer<String> violations) {
    Event event = entry.event();
    if (event instanceof TaskFailed task) {
      violations.accept(task.message());
    } else if (event instanceof NodeFailed node) {
      violations.accept(node.node() + " failed: " + node.message());
    } else if (event instanceof FsckCompleted fsck) {
      fsckCompleted = true;
      fsck.problems().forEach(problem -> violations.accept("fsck: " + problem));
    } else if (event instanceof RunEnded) {
      model.getPendingCalls().forEach(call -> violations.accept(call + " never returned"));
      model.getOpenWriters().forEach(writer -> violations.accept(writer + " never ended"));
      if (!fsckCompleted) {
        violations.accept("the run ended without an fsck");
      }
    } else {
      String failure = describeUnexpectedFailure(event, model);
      if (failure != null && !model.getRun().externalFaults()) {
        violations.accept(failure);
      }
    }
  }

  /** Returns null unless {@code event} is a failure that the workload itself has not caused. */
  static @Nullable String describeUnexpectedFailure(Event event, HistoryModel model) {
    if (event instanceof FileReturn result && result.failure() != null) {
      PendingCall call = model.getCall(result.callId());
      return isExpected(call, result.failure().code())
          ? null
          : call + " ended with " + result.failure();
    }
    if (event instanceof WriterEnded ended && ended.failure() != null) {
      WriterModel writer = model.getWriter(ended.writerId());
      boolean preempted =
          writer.recoveryRequested && ended.failure().code() == ErrorCode.LEASE_LOST;
      return preempted ? null : writer + " ended with " + ended.failure();
    }
    if (event instanceof NamespaceReturn result && result.failure() != null) {
      return NamespaceOperation.isRefusal(result.failure().code()) ? null : result.toString();
    }
    return null;
  }

  private static boolean isExpected(PendingCall call, ErrorCode code) {
    return switch (code) {
      case FILE_NOT_FOUND -> call.file().deleteRequested;
      case LEASE_HELD -> call.call().operation() == FileOperation.APPEND;
      // A lease recovery discarded unflushed bytes that the reader had seen.
      case STALE_STAMP -> call.file().startedRecoveryCount > call.completedRecoveryCount();
      default -> false;
    };
  }
}
