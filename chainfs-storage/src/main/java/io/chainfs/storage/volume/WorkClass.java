package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Disk;

/** The kinds of work that share a device with the log. */
public enum WorkClass {
  /** Copies for which a writer waits. */
  RECOVERY(Disk.Queue.WRITE, 400, 50),
  READ(Disk.Queue.READ, 200, 100),
  BULK(Disk.Queue.WRITE, 100, 50),
  /** Large reads of finalized replicas. */
  BULK_READ(Disk.Queue.READ, 100, 100),
  /**
   * Those that the page cache serves. Copying them slows flushes too, but not through the device.
   */
  CACHED_READ(Disk.Queue.READ, 100, 50),
  REPAIR(Disk.Queue.WRITE, 50, 50),
  /** Moves bytes from the log to replica files. */
  REWRITE(Disk.Queue.WRITE, 50, 50),
  /** The same, when the log is nearly at its limit. */
  URGENT_REWRITE(Disk.Queue.WRITE, 400, 100),
  /** Zeroes the next segment, which makes the writes of a growing log faster. */
  LOG_GROWTH(Disk.Queue.WRITE, 50, 50),
  DELETION(Disk.Queue.WRITE, 50, 25),
  /** The periodic pass over all replicas. */
  SCRUB(Disk.Queue.READ, 10, 25),
  /** A long read whose result decides whether a replica counts. */
  BULK_VERIFICATION(Disk.Queue.READ, 10, 25),
  /** A short one, for which the leader waits. */
  VERIFICATION(Disk.Queue.READ, 200, 100);

  final Disk.Queue queue;

  /** The percentage of time for which the class may occupy the device, before any throttling. */
  final int weight;

  /** The most threads of its queue that the class occupies, rounded up. */
  final int threadPercent;

  WorkClass(Disk.Queue queue, int weight, int threadPercent) {
    this.queue = queue;
    this.weight = weight;
    this.threadPercent = threadPercent;
  }

  /** Returns whether the class yields to the log. */
  boolean isBackground() {
    return switch (this) {
      case BULK, BULK_READ, CACHED_READ, REPAIR, REWRITE, DELETION, SCRUB, BULK_VERIFICATION ->
          true;
      case RECOVERY, READ, URGENT_REWRITE, LOG_GROWTH, VERIFICATION -> false;
    };
  }

  /** Returns whether reads of this class must bypass every cache. */
  public boolean verifiesDevice() {
    return this == SCRUB || this == BULK_VERIFICATION || this == VERIFICATION;
  }
}
