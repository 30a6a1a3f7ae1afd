package io.chainfs.metadata.service.runtime;

/**
 * Selects a bounded queue. A log entry takes commands in this order, each class up to its quota.
 * The quotas are small, because no read runs while an entry is applied.
 */
public enum RequestClass {
  /** Registrations, sequence records and damage reports. */
  MEMBERSHIP(8192, 256, 512 << 10, 2048),
  /** Pipeline allocation and commit, and lease recovery. */
  RECOVERY(65_536, 128, 512 << 10, 1024),
  /** Namespace operations of constant cost, and closes. */
  NAMESPACE(32_768, 64, 256 << 10, 256),
  /** Listings and recursive deletes. */
  BULK(8192, 64, 64 << 10, 128),
  /** Repair, inventory, deletion queues and reclamation. */
  BACKGROUND(8192, 16, 16 << 10, 32);

  /** The most queued commands, and separately the most waiting reads. */
  public final int queueCapacity;

  public final int commandQuota;
  public final int byteQuota;

  /** The most commands in unapplied entries, which no later command can overtake. */
  public final int maxInFlightCount;

  RequestClass(int queueCapacity, int commandQuota, int byteQuota, int maxInFlightCount) {
    this.maxInFlightCount = maxInFlightCount;
    this.queueCapacity = queueCapacity;
    this.commandQuota = commandQuota;
    this.byteQuota = byteQuota;
  }

  /** Returns whether a flush may be waiting for the request. */
  public boolean isUrgent() {
    return this == MEMBERSHIP || this == RECOVERY;
  }

  /** Returns whether one request may access hundreds of records. */
  public boolean isExpensive() {
    return this == BULK || this == BACKGROUND;
  }
}
