package io.chainfs.metadata.leader.runtime;

import io.chainfs.config.Setting;
import java.time.Duration;
import java.util.List;

/** Configuration keys of the leader's cluster management. */
public final class LeaderSettings {
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      Setting.ofDuration(
              "heartbeat.interval",
              "250ms",
              "The least time between a node's heartbeats, which also paces its pings. A longer one saves CPU time, but delays the detection of slow nodes and the record that reveals an old disk.")
          .withRange("250ms", "3500ms");

  public static final Setting<Duration> LEASE_TIMEOUT =
      Setting.ofDuration(
              "lease.timeout", "60s", "A lease that is not renewed for this long is recovered.")
          .withRange("500ms", "24h");

  // random repairs a dead node from all nodes, but batches less and makes more triple failures lose
  // data. Select it where repair time matters more than flush throughput. See journal/placement.md.
  public static final Setting<String> PLACEMENT_POLICY =
      Setting.ofChoice(
          "placement.policy",
          "copyset",
          "copyset limits each node's peers, which batches forwards and acks; random spreads a dead node's repair over all nodes.",
          List.of("copyset", "random"));
  public static final Setting<Integer> PLACEMENT_FANOUT =
      Setting.ofInt(
              "placement.fanout",
              "2",
              "With copysets, the downstream neighbors of a node for logs. Fewer batch better; more spread a failure's copies.")
          .withRange("1", "64");

  public static final Setting<Integer> PLACEMENT_BULK_FANOUT =
      Setting.ofInt(
              "placement.bulk.fanout",
              "64",
              "With copysets, the downstream neighbors of a node for bulk blocks. More shorten a repair; with fewer, fewer triple failures lose data.")
          .withRange("1", "1024");

  public static final Setting<Integer> PLACEMENT_RESERVE_PERCENT =
      Setting.ofInt(
              "placement.reserve.percent",
              "1",
              "The share of each node's capacity that only flushed logs, rebuilds and repairs may use.")
          .withRange("0", "50");

  public static final Setting<Duration> SLOW_NODE_FLOOR =
      Setting.ofDuration(
              "slow.node.floor",
              "1ms",
              "A node is never slow if its latency exceeds that of its peers by less than this.")
          .withRange("1ms", "60s");
  public static final Setting<Integer> SLOW_NODE_MAX_PERCENT =
      Setting.ofInt(
              "slow.node.max.percent",
              "20",
              "The most nodes that are excluded as slow, in percent and at least two. 0 excludes none.")
          .withRange("0", "49");
  public static final Setting<Duration> REPAIR_DELAY =
      Setting.ofDuration(
              "repair.delay",
              "600s",
              "How long a node is unreachable before its blocks with two reachable replicas are repaired.")
          .withRange("0s", "168h");
  public static final Setting<Integer> REPAIR_COPIES_PER_NODE =
      Setting.ofInt(
              "repair.copies.per.node",
              "4",
              "Concurrent copies of large blocks from one node, and also to one node. Blocks with one replica may use twice as many.")
          .withRange("1", "64")
          .asReloadable();
  public static final Setting<Duration> INVENTORY_INTERVAL =
      Setting.ofDuration(
              "inventory.interval",
              "1h",
              "The time between periodic inventory comparisons of one node.")
          .withRange("1s", "720h");
  public static final Setting<Integer> INVENTORY_RATE =
      Setting.ofInt(
              "inventory.rate",
              "20000",
              "Replicas per second in periodic comparisons. Those after a registration run at eight times this rate, and at a quarter of it around differences.")
          .withRange("100", "1000000")
          .asReloadable();
  public static final Setting<Duration> QUARANTINE_RETENTION =
      Setting.ofRetention(
              "quarantine.retention",
              "168h",
              "How long a replica that the metadata does not know is kept. After a restore, none expires before the first purge.")
          .withRange("1s", "8760h");

  public static final Setting<Integer> REBALANCE_THRESHOLD_PERCENT =
      Setting.ofInt(
              "rebalance.threshold.percent",
              "10",
              "Blocks move between nodes whose disk fullness differs by more percentage points. 100 moves none.")
          .withRange("1", "100");
  public static final Setting<Long> REBALANCE_RATE =
      Setting.ofSize(
              "rebalance.rate",
              "16MiB",
              "Bytes per second that rebalancing moves from or to one node.")
          .withRange("1KiB", "64GiB")
          .asReloadable();

  public static final List<Setting<?>> ALL =
      List.of(
          HEARTBEAT_INTERVAL,
          LEASE_TIMEOUT,
          PLACEMENT_POLICY,
          PLACEMENT_FANOUT,
          PLACEMENT_BULK_FANOUT,
          PLACEMENT_RESERVE_PERCENT,
          SLOW_NODE_FLOOR,
          SLOW_NODE_MAX_PERCENT,
          REPAIR_DELAY,
          REPAIR_COPIES_PER_NODE,
          INVENTORY_INTERVAL,
          INVENTORY_RATE,
          QUARANTINE_RETENTION,
          REBALANCE_THRESHOLD_PERCENT,
          REBALANCE_RATE);

  private LeaderSettings() {}
}
