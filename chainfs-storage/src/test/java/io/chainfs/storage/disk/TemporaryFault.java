package io.chainfs.storage.disk;

/** The faults that make a disk's operations fail for a while, but change no synced byte. */
public enum TemporaryFault {
  UNMOUNTED,
  ALL_OPERATIONS,
  READS,
  FEW_OPERATIONS,
  MANY_OPERATIONS;

  public void setActive(SimulatedDisk disk, boolean active) {
    switch (this) {
      case UNMOUNTED -> disk.setUnmounted(active);
      case ALL_OPERATIONS -> disk.setFailed(active);
      case READS -> disk.setReadsFailed(active);
      case FEW_OPERATIONS -> disk.setErrorRate(active ? 0.01 : 0);
      case MANY_OPERATIONS -> disk.setErrorRate(active ? 0.15 : 0);
    }
  }
}
