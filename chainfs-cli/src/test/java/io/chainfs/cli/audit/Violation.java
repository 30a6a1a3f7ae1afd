package io.chainfs.cli.audit;

/** A call whose result contradicts a promise. journal/independent-check.md lists the promises. */
record Violation(Check check, Call call, String reason) {
  enum Check {
    P1_FLUSHED_BYTES_SURVIVE,
    P1_CLOSED_LENGTH_IS_FINAL,
    P2_LENGTH_COVERS_FLUSHES,
    P2_LENGTH_NEVER_DECREASES,
    P2_BYTES_WERE_WRITTEN,
    P3_SECOND_WRITER_IS_REFUSED,
    P3_OLD_WRITER_IS_FENCED,
    P4_LENGTH_WAS_WRITTEN,
    P4_PREFIX_SURVIVES,
    P4_READER_STOPS_AT_DISCARDED_BYTES,
    P5_NO_FLUSH_DURING_OUTAGE,
    P5_THREE_REPLICAS,
    P6_BLOCK_NEVER_REVERTS,
    P7_LINEARIZABLE,
    P7_DELETED_FILE_IS_ABSENT,
    READER_SEES_ONE_VERSION,
    CALL_RETURNS,
    NO_UNEXPECTED_ERROR,
    FILE_IS_VERIFIED
  }
}
