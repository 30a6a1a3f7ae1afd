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
