package io.chainfs.storage.control;

import io.chainfs.config.Setting;
import java.util.List;

/** Configuration keys of a storage node's protocol layer. */
public final class NodeSettings {
  public static final Setting<String> HOST =
      Setting.ofString(
          "node.host",
          "",
          "The machine's name. No block has two replicas on one host. Empty selects the host of advertised.address; nodes that share a machine but not that host must set it.");
  public static final Setting<String> RACK =
      Setting.ofString("node.rack", "", "The rack's name. Blocks span racks where racks are set.");
  public static final Setting<String> UPGRADE_CLUSTER_UUID =
      Setting.ofString(
          "storage.upgrade.cluster.uuid",
          "",
          "Assigns a node of format version 1 to the cluster with this UUID, although that cluster has no record of it. Other nodes ignore it.");
  public static final Setting<Long> REPAIR_RATE =
      Setting.ofSize(
              "storage.repair.rate",
              "80MiB",
              "Bytes per second that this node copies for repair and rebalancing.")
          .withRange("64KiB", "64GiB")
          .asReloadable();
  public static final Setting<Long> TRANSFER_BUFFER_SIZE =
      Setting.ofSize(
              "storage.transfer.buffer.size",
              "32MiB",
              "Unacked bytes of bulk streams that a shard divides among its clients as credit. Logs get an eighth in addition, and recovery copies the same amount.")
          .withRange("64KiB", "4GiB");

  public static final Setting<Long> READ_BUFFER_SIZE =
      Setting.ofSize(
              "storage.read.buffer.size",
              "128MiB",
              "Memory for running reads and their unsent responses, above which further reads wait.")
          .withRange("64KiB", "16GiB");

  public static final Setting<Integer> SHARD_COUNT =
      Setting.ofInt(
              "storage.shards",
              "0",
              "Event loops, each with its own log. Fixed when the node is formatted. 0 selects 1 below 8 cores, and otherwise one for every 16 cores, from 2 to 4.")
          .withRange("0", "64");
  public static final Setting<Boolean> WARM_UP =
      Setting.ofBoolean(
          "storage.warmup",
          "true",
          "Whether the node runs chains and recoveries on temporary data before it serves, so that no flush waits for classes to load.");
  public static final List<Setting<?>> ALL =
      List.of(
          HOST,
          RACK,
          SHARD_COUNT,
          WARM_UP,
          UPGRADE_CLUSTER_UUID,
          REPAIR_RATE,
          TRANSFER_BUFFER_SIZE,
          READ_BUFFER_SIZE);

  private NodeSettings() {}

  /**
   * Logs share a synced write only within a shard, and one shard carries 500 of them. Further
   * shards are for the bulk traffic of a large machine.
   */
  public static int computeDefaultShardCount(int coreCount) {
    return coreCount < 8 ? 1 : Math.max(2, Math.min(4, coreCount / 16));
  }
}
