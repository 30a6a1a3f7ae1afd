package io.chainfs.bench.chaos.check;

/** What the history so far says about one lease of a file. Lengths are file lengths. */
final class WriterModel {
  static final long UNBOUNDED = Long.MAX_VALUE;

  final FileModel file;
  final long writerId;
  final long startOffset;
  final long openCallTimeMillis;
  long writtenLength;
  long flushedLength;

  /** The highest length that a call saw which started while this was the file's latest lease. */
  long observedLength;

  /** The written length when a recovery of this lease returned. */
  long fencedLength = UNBOUNDED;

  /** The least length that the file was seen to have, while closed, after this lease. */
  long closedLength = UNBOUNDED;

  boolean recoveryRequested;
  boolean closeRequested;
  boolean fencedBeforeClose;

  WriterModel(PendingCall openCall, long startOffset) {
    file = openCall.file();
    writerId = openCall.call().callId();
    openCallTimeMillis = openCall.timeMillis();
    this.startOffset = startOffset;
    writtenLength = startOffset;
    flushedLength = startOffset;
    recoveryRequested = file.startedRecoveryCount > openCall.completedRecoveryCount();
  }

  @Override
  public String toString() {
    return "writerId=" + writerId + " of " + file.path;
  }
}
