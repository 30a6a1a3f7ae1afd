package io.chainfs.protocol;

/**
 * The encoding of {@code Authority.log_term}, which storage nodes store unchanged. Terms and
 * indexes repeat after a rollback of the metadata, so it also has the random ID of the leadership
 * that wrote the entry. That history ID is 0 below feature level 4.
 */
public final class HistoryTerms {
  private HistoryTerms() {}

  public static long encodeLogTerm(long term, int historyId) {
    return ((long) historyId << Integer.SIZE) | term;
  }

  public static long getTerm(long logTerm) {
    return Integer.toUnsignedLong((int) logTerm);
  }

  public static int getHistoryId(long logTerm) {
    return (int) (logTerm >>> Integer.SIZE);
  }
}
