package io.chainfs.simulation.invariant;

import io.chainfs.simulation.history.HistoryListener;
import io.chainfs.simulation.history.ReaderRecord;

/** P2: a reader sees at least the length that was flushed before it opened the file. */
public final class Visibility implements HistoryListener {
  @Override
  public void onLengthReturned(ReaderRecord reader, long length) {
    if (length < reader.flushedLength()) {
      throw new Violation(
          this,
          "a reader of %s saw length=%d after flushedLength=%d"
              .formatted(reader.file(), length, reader.flushedLength()));
    }
  }
}
