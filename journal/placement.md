# Placement: hash rings as copysets

## Problem

Forwards and acks batch per connection, so a node should have few downstream neighbors. Fewer distinct
sets of three also mean that fewer triple failures lose data. The sets must survive elections and
membership changes without being stored, and choosing one must not scan 1,000 nodes.

## Options

- **Fixed groups of three from permutations.** Not built: one added node regroups all later ones unless
  the groups are stored, and one failed node disables its whole group.
- **Random.** Built, as `placement.policy=random`.
- **Consecutive eligible nodes of a few hash rings.** Built, the default. A node has one downstream
  neighbor per ring, and a failed or added node changes only its neighbors' chains.

Both draw three chains and take the cheapest. Counts for 10,000 chains from the production leader,
with simulated nodes, one seed, and one node per host:

| Nodes | Policy | Downstream neighbors | Peers | Distinct sets | Streams per node |
|---|---|---|---|---|---|
| 12 | copyset | 2.0 | 6.5 | 24 of 220 | 2,496–2,502 |
| 12 | random | 11.0 | 11.0 | 220 | 2,498–2,502 |
| 400 | copyset | 4.0 | 15.8 | 1,600 | 70–79 |
| 400 | random | 47.1 | 125.1 | 9,999, growing with the blocks | 72–78 |

## Decision

Rings cost almost no balance. Their cost is repair: a dead node's blocks are read from about 16 peers
in place of all nodes.

| | Copysets | Random | Source |
|---|---|---|---|
| Flushes/s of 2,000 writers on 12 nodes | 232,000 to 252,000 | 211,000, in one run | [flush-path.md](flush-path.md) |
| Triple failures that lose data on 12 nodes | 11% | 100% | Computed from the sets above |
| The same on 400 nodes with 100 million blocks | 0.015% | nearly 100% | Computed, without repairs |
| Sources for a dead node's repair on 400 nodes | 16 | 399 | Counted; repair was not timed for this entry |
| Surviving members of its 15 open chains | On at most 16 nodes | On at most 30 | Counted; the burst was not timed |

Replacements and repair targets ignore the rings. Following them would send all of a failure's copies
to a few nodes while writers are stalled. So each failure adds sets outside the rings, and nothing moves
those blocks back: the advantage in data loss shrinks for long-lived data, the one in batching does not.

## Two fanouts

Four rings were too many for logs and too few for repair. Clusters of 12 used two rings and larger ones
four, which halves the streams per link and is the suspected cause of the 67% scale-out. Repair had 16 sources.
Logs now use two rings at every size, and bulk blocks 64. The log rings advance hourly through the same 64.

`RepairRateTest` with `-DnodeCount=400 -DblockCount=600000` runs the production leader against simulated nodes
that copy one block per 2 s, which is 128 MiB at 64 MiB/s. It repaired 4,396 blocks in 26 virtual
seconds from 197 sources, 85% of the targets' limit. At that rate 75 TB take 55 minutes, with 115 MB/s per source.
For this the scheduler prefers idle targets and counts slots per direction; those two were not measured separately.
With `repair.delay` that was 65 minutes, so `storage.repair.rate` rose to 80 MiB/s. The table uses the earlier 1.1 h.

Computed for 400 machines that each lose all their data at 5% per year, independently. The yearly loss
probability is 400 × 0.05 × sets per node × (0.05 × exposure in years)².

| Rings | Sets | Exposure, with `repair.delay` | Loss per year | Loss if 3 machines fail at once | If 4 do |
|---|---|---|---|---|---|
| 4 | 1,600 | 5.2 h | 2.1e-7 | 0.015% | 0.06% |
| 64 | 25,600 | 1.1 h | 1.5e-7 | 0.24% | 1% |
| Random | 10.6 million | 1.1 h | 6e-5 | 100% | 100% |

So 64 rings cost nothing under independent failures, and 16 times the risk under simultaneous ones, each of
which then loses a sixteenth as much. Repairs still add sets outside the rings, so an old cluster tends toward the last row.

## Partial partitions

Avoiding only failed links lets a writer try pairs one by one, at half a second each, and a split of 400 nodes
has 40,000 such pairs. Always pinging random peers would give standing evidence, but costs 24,000 pings per second
on 400 nodes. So nodes probe only once a link has failed between two healthy nodes, and the working links give
components. With the old writer, which named only nodes, 2 of 3 seeds of a 4/4 split still stalled over 3 s. With
link suspects, 60 of 60 passed.

## Bug: a node stopped matching between two samples

`NodeSelector.findLightlyLoadedNode` assumed that a filter that had matched once would match again. Responsiveness depends on the time, so the second sample could be null,
and a `NullPointerException` failed the allocation. The first sample is now used. `NodeSelectorTest` fails with the fix, c709dfca3, reverted.
