# Monitoring whose source can be down

## Problem

With all metadata members stopped, `ChainFsNoLeader` resolved, and with two stopped, "Missing blocks" showed 0. Followers exported the
leader's gauges as 0, no rule read `up`, and Grafana's stat panel shows the last value of its range, however old.

## Options

| Option | Result |
|---|---|
| `keep_firing_for`, `last_over_time` | Rejected: both end after a fixed time, and an outage does not |
| NaN on followers | Rejected: a query that adds the members gets NaN while a leader runs |
| The gauges exist only on a leader that has probed all nodes and counted the open blocks | Kept. A new leader used to report 0 missing blocks for its first seconds. |
| Each rule repeats its own `ALERTS` series while its source is down | Kept. Removing the target ends the alert. |

A source can also be down behind the leader: with all storage nodes stopped, the capacity is 0, which resolved the alert on low space,
and under-replicated blocks become missing. Both alerts are now held.

## Checks

26 checks of `alerts-test.yml` fail on the rules of 0.2.0. Prometheus from conda-forge scraped a local cluster of each version:

| Killed | Firing in 0.2.0 | "Missing blocks" | Firing now | "Missing blocks" |
|---|---|---|---|---|
| One of four nodes, for 70 s | None | 0 | `StorageNodeDown` | 0 |
| All nodes | `MissingBlocks`, `TooFewWritableNodes` | 6 | These, `StorageNodeDown`, `UnhealthyNodes` | 6 |
| Also two members | `NoLeader` | 0 | All of the above, `NoLeader` | NaN |
| Also the last member | None | No sample | The same | NaN |
| Restarted | None | 0 | None | 0 |

Grafana was not available, so the mapping of NaN to "Unknown" has not been seen rendered.

## Counting under-replicated blocks

The page added the repair index to the replica counts of unreachable nodes. That counted a block on two such nodes twice, missed open blocks on
a dead node, and counted the blocks of a decommissioning node. An exact count reads 750,000 records per dead node, again and again. The leader
now applies `fsck`'s rule to all open blocks and up to 8,192 index entries per pass, and beyond that extrapolates and says "about".
