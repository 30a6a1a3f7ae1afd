package io.chainfs.bench.compare;

import io.chainfs.bench.support.OptionValues;
import java.util.ArrayList;
import java.util.List;

/** A product together with the way in which the driver uses it. */
enum Variant {
  CHAINFS(Product.CHAINFS),
  CHAINFS_ASYNC(Product.CHAINFS),
  CHAINFS_SHARED_CLIENT(Product.CHAINFS),
  CHAINFS_HADOOP(Product.CHAINFS),
  HDFS(Product.HDFS),
  HDFS_HFLUSH(Product.HDFS),
  BOOKKEEPER(Product.BOOKKEEPER),
  BOOKKEEPER_ASYNC(Product.BOOKKEEPER),
  BOOKKEEPER_OWN_CLIENTS(Product.BOOKKEEPER);

  final Product product;

  Variant(Product product) {
    this.product = product;
  }

  boolean isAsync() {
    return this == CHAINFS_ASYNC || this == BOOKKEEPER_ASYNC;
  }

  /** BookKeeper has no files, and the flush modes matter only to logs. */
  boolean supportsWorkload(Workload workload) {
    return workload.isWal() || this == CHAINFS || this == CHAINFS_HADOOP || this == HDFS;
  }

  /** Returns the ChainFS variant against which ratios are computed. */
  Variant getBaseline() {
    return isAsync() ? CHAINFS_ASYNC : CHAINFS;
  }

  List<String> listDriverArguments(Workload workload) {
    List<String> arguments = new ArrayList<>(workload.arguments());
    if (isAsync()) {
      arguments.add("--mode=async");
    }
    if (this == HDFS_HFLUSH) {
      arguments.add("--client-set=bench.flush=hflush");
    }
    // The peers' clients own threads and connection pools, and are designed to be shared.
    boolean sharesClient =
        product == Product.CHAINFS ? this == CHAINFS_SHARED_CLIENT : this != BOOKKEEPER_OWN_CLIENTS;
    if (sharesClient && !workload.getCommand().equals("stream")) {
      arguments.add("--shared-client");
    }
    return arguments;
  }

  @Override
  public String toString() {
    return OptionValues.formatEnum(this);
  }
}
