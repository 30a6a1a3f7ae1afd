package io.chainfs.flink;

import org.apache.flink.core.fs.BlockLocation;

/** Adapts the client's block location to Flink's interface. */
record FlinkBlockLocation(io.chainfs.client.BlockLocation block) implements BlockLocation {
  @Override
  public String[] getHosts() {
    return block.addresses().stream()
        .map(address -> address.substring(0, address.lastIndexOf(':')))
        .toArray(String[]::new);
  }

  @Override
  public long getOffset() {
    return block.offset();
  }

  @Override
  public long getLength() {
    return block.length();
  }

  @Override
  public int compareTo(BlockLocation other) {
    return Long.compare(getOffset(), other.getOffset());
  }
}
