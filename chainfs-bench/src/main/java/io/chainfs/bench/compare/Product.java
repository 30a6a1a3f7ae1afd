package io.chainfs.bench.compare;

import io.chainfs.bench.support.OptionValues;

/** The server software of a cluster. */
enum Product {
  CHAINFS,
  HDFS,
  BOOKKEEPER;

  @Override
  public String toString() {
    return OptionValues.formatEnum(this);
  }
}
