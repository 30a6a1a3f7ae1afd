package io.chainfs.cli.sync;

import org.jspecify.annotations.Nullable;

/**
 * A request to make one entry of the destination equal to that of the source. It carries no state
 * of either side, so jobs can be merged, repeated and delayed.
 *
 * @param path relative to the roots: empty, or with a leading slash
 * @param recursive whether the entries of a directory are compared too
 * @param changeNanos the destination may lack the entry's changes since this time; or {@link
 *     #NO_CHANGE} or {@link #UNKNOWN_CHANGE}
 * @param previousPath where the source's entry was before a rename
 */
record Job(
    String path,
    Job.Pool pool,
    boolean recursive,
    long changeNanos,
    @Nullable String previousPath) {
  /** The {@code changeNanos} of a precautionary job, which adds nothing to the lag. */
  static final long NO_CHANGE = Long.MAX_VALUE;

  /** The {@code changeNanos} of a job whose entry may lack changes of any age. */
  static final long UNKNOWN_CHANGE = Long.MIN_VALUE;

  /** Separate threads keep a backlog from delaying the open logs. */
  enum Pool {
    /** Events and open files. */
    LIVE(64),
    /** Listings, and the files that they find. */
    SCAN(64),
    /** A few large files use all bandwidth. */
    BULK(8);

    final int threadCount;

    Pool(int threadCount) {
      this.threadCount = threadCount;
    }
  }

  Job(String path, Pool pool, long changeNanos) {
    this(path, pool, true, changeNanos, null);
  }

  Job merge(Job other) {
    return new Job(
        path,
        pool,
        recursive || other.recursive,
        Math.min(changeNanos, other.changeNanos),
        previousPath);
  }
}
