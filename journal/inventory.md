# The inventory of 400 nodes after an outage

## Problem

Each registration starts a comparison, during which the node is unverified. It read every replica's block record, at 5,000 per second
for the whole cluster. After a power loss, 300 million replicas therefore took 17 hours. The target of one hour needs 83,000 per second.

The record added two facts to the index row: the block's length, and whether the replica is valid.

## Options

| Option | Outcome |
|---|---|
| Compare only IDs, as periodic comparisons did | Rejected. It misses a short replica, and an invalid one that has returned. Those are what a restart produces. |
| A higher rate | Rejected. Each replica is a random read of a 14 GB state, on the loop that also schedules the repairs after the outage. |
| One sequential scan of all blocks, into digests of ID ranges per node | Not built. It needs no new state, but a single restart would cost a scan of 100 million blocks, and each digest is stale when its node answers. |
| Digests that every command maintains | Not built. Nodes would need the same, and a digest that a node updates cannot show what it has lost unnoticed. |
| The length in the index row, if the block is sealed and the replica valid | Chosen. A row then proves all that the record would. A seal writes three more rows. |

An index page lists 2,000 replicas and skips those before the first difference or quarantined ID. Four pages of block records follow a difference,
so all findings still come from the unchanged comparison of records. Periodic comparisons now check lengths too.

Rows from below feature level 5 have no length until their replica is copied, so the replicas of an upgraded cluster keep the old rate after a restart.
A migration would write 300 million rows through the log, and was not built.

## Results

The step `inventory` of `ScaleBenchmark` ran with **400 simulated nodes** and 6 million replicas, on four cores that a test also saturated. Two runs took 72 and 64 s, which is 84,000 and 94,000 replicas per second.
The old rate limit gives 1,200 s; that was not run. The pacing allows 60 s, because the last record page of a node costs as much as 8,000 index rows. For 750,000 replicas per node it allows 32 minutes, which is computed.

The management loop was 44% busy, or about 5 us per replica with its other jobs. At the full 160,000 per second it would be near 80% on that host.
Meanwhile the two calls of a pipeline recovery had a p99 of 67 and 46 ms. No run without the inventory was made for comparison.
