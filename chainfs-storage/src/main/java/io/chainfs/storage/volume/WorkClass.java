package io.chainfs.storage.volume;

import io.chainfs.storage.disk.Disk;

/** The kinds of work that share a device with the log. */
public enum WorkClass {
  /** Copies for which a writer waits. */
  RECOVERY(Disk.Queue.WRITE, 400, 50, 0),
  RECOVERY_READ(Disk.Queue.READ, 400, 100, 0),
  READ(Disk.Queue.READ, 200, 100, 0),
  BULK(Disk.Queue.WRITE, 100, 50, 4),
  /** Large reads of finalized replicas. */
  BULK_READ(Disk.Queue.READ, 100, 100, 0),
  /**
   * Those that the page cache serves. Copying them slows flushes too, but not through the device.
   */
  CACHED_READ(Disk.Queue.READ, 100, 50, 0),
  /** Copies of a standby's long backlog. Its short ones go to the log. */
  STANDBY(Disk.Queue.WRITE, 200, 50, 30),
  /** Copies of a block that has one replica left. */
  URGENT_REPAIR(Disk.Queue.WRITE, 300, 50, 50),
  URGENT_REPAIR_READ(Disk.Queue.READ, 300, 100, 50),
  REPAIR(Disk.Queue.WRITE, 100, 50, 10),
  REPAIR_READ(Disk.Queue.READ, 100, 100, 10),
  /** Moves bytes from the log to replica files. */
  REWRITE(Disk.Queue.WRITE, 50, 50, 0),
  /** The same, when the log is nearly at its limit. */
  URGENT_REWRITE(Disk.Queue.WRITE, 400, 100, 0),
  /** Zeroes the next segment, which makes the writes of a growing log faster. */
  LOG_GROWTH(Disk.Queue.WRITE, 50, 50, 0),
  DELETION(Disk.Queue.WRITE, 50, 25, 0),
  /** The periodic pass over all replicas, which limits its own rate. */
  SCRUB(Disk.Queue.READ, 100, 25, 15),
  /** A long read whose result decides whether a replica counts. */
  BULK_VERIFICATION(Disk.Queue.READ, 100, 25, 15),
  /** A short one, for which the leader waits. */
  VERIFICATION(Disk.Queue.READ, 200, 100, 0);

  final Disk.Queue queue;

  /** The percentage of time for which the class may occupy the device, before any throttling. */
  final int weight;

  /** The most threads of its queue that the class occupies, rounded up. */
  final int threadPercent;

  /**
   * The percentage of the device's time that a background class keeps under any throttling, for all
   * processes together. A task takes longer on a saturated device, so the floor then has few bytes.
   */
  final int floorPercent;

  WorkClass(Disk.Queue queue, int weight, int threadPercent, int floorPercent) {
    this.queue = queue;
    this.weight = weight;
    this.threadPercent = threadPercent;
    this.floorPercent = floorPercent;
  }

  /** Returns whether the class yields to the log. */
  boolean isBackground() {
    return switch (this) {
      case RECOVERY, RECOVERY_READ, READ, URGENT_REWRITE, LOG_GROWTH, VERIFICATION -> false;
      default -> true;
    };
  }

  /** Returns whether reads of this class must bypass every cache. */
  public boolean verifiesDevice() {
    return this == SCRUB || this == BULK_VERIFICATION || this == VERIFICATION;
  }
}
