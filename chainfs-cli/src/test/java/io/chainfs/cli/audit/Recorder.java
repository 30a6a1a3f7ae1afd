package io.chainfs.cli.audit;

import io.chainfs.protocol.ChainFsException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Writes a history file, and prints the messages of errors. Thread-safe. */
final class Recorder implements Closeable {
  interface Action {
    void run(Invocation invocation) throws IOException;
  }

  /** A call that has started. Its action sets the length and the detail. */
  final class Invocation {
    private final Operation operation;
    private final String subject;
    private final int writerId;
    long startNanos = getTimeNanos();
    long length;
    String detail = "";

    Invocation(Operation operation, String subject, int writerId) {
      this.operation = operation;
      this.subject = subject;
      this.writerId = writerId;
    }

    Call createCall(String outcome) {
      return new Call(
          operation, subject, writerId, startNanos, getTimeNanos(), outcome, length, detail);
    }

    /** Ends the call without writing it to the history. */
    Call finishCall(@Nullable Throwable error) {
      pendingInvocations.remove(this);
      if (error == null) {
        return createCall(Call.OK);
      }
      Call call =
          createCall(
              error instanceof ChainFsException e
                  ? e.getCode().name()
                  : error.getClass().getSimpleName());
      System.out.printf(
          "%d %s %s %s: %s%n",
          call.endNanos(), operation, subject, call.outcome(), error.getMessage());
      return call;
    }
  }

  final LongAdder flushCount = new LongAdder();
  final LongAdder writtenBytes = new LongAdder();
  final Set<RecordedWriter> openWriters = ConcurrentHashMap.newKeySet();
  private final long clockOffsetNanos = System.currentTimeMillis() * 1_000_000 - System.nanoTime();
  private final Set<Invocation> pendingInvocations = ConcurrentHashMap.newKeySet();
  private final Writer output;

  Recorder(Path historyFile, StandardOpenOption openOption) throws IOException {
    output = Files.newBufferedWriter(historyFile, StandardOpenOption.WRITE, openOption);
  }

  long getTimeNanos() {
    return clockOffsetNanos + System.nanoTime();
  }

  Invocation startCall(Operation operation, String subject, int writerId) {
    Invocation invocation = new Invocation(operation, subject, writerId);
    pendingInvocations.add(invocation);
    return invocation;
  }

  /** Runs a call without writing it to the history. */
  Call runCall(Operation operation, String subject, int writerId, Action action) {
    Invocation invocation = startCall(operation, subject, writerId);
    try {
      action.run(invocation);
      return invocation.finishCall(null);
    } catch (IOException | RuntimeException e) {
      return invocation.finishCall(e);
    }
  }

  void writeCall(Call call) {
    try {
      output.write(call + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records a length that bounds all calls on the file, because its writer has ended. */
  void writeFinalLength(String subject, int writerId, long length) {
    long timeNanos = Long.MAX_VALUE;
    writeCall(
        new Call(Operation.WRITTEN, subject, writerId, timeNanos, timeNanos, Call.OK, length, ""));
  }

  /** Ends the history so that {@link Continuation} can extend it. All servers must be down. */
  void abandonCalls() throws IOException {
    openWriters.forEach(RecordedWriter::recordEnd);
    pendingInvocations.forEach(invocation -> writeCall(invocation.createCall(Call.ABANDONED)));
    output.close();
  }

  /** Records the calls that have not returned as {@link Call#PENDING}. */
  @Override
  public void close() throws IOException {
    pendingInvocations.forEach(invocation -> writeCall(invocation.createCall(Call.PENDING)));
    output.close();
  }
}
