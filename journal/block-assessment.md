# One assessment of a block, and explicit removals

**Problem.** A model-made review found twelve places that each decided whether a replica counts, each with its own filter over 21 predicates of `Node`.
The management loop held `Node` copies with 15 fields copied by hand, on which other methods compiled and returned false or 0. The command that updated a block
kept its first three replicas and deleted the rest, so the leader steered it by reporting healthy nodes as unavailable. The unsafe outcome was the default.

## Node status

| Option | Result |
|---|---|
| `Node` builds an immutable record for every question | Rejected unmeasured: placement asks several questions per sampled node, and each would allocate and read the clock. |
| `Node` stores the record and replaces it at each change | Rejected: it rewrites liveness, membership and slow-node detection for no gain in safety. |
| An interface `NodeView` with the predicates, implemented by `Node` and by the record `NodeStatus` | Chosen. A missing field is a compile error, and the selector, the node client and the assessment work on both loops. |

A status is a value, so a job that waits looks its node up again. A probe that becomes late is now seen up to one tick, 100 ms, later on the management loop.

## Replica status

The review proposed seven statuses. Keeping each behavior took eleven, because the old filters differ for reasons:

- A restored replica is readable and one on an old disk is not. As one status, either every block is urgent after a restore, or a rolled-back disk delays an urgent copy.
- A hung disk's confirmation comes from memory and proves nothing, whereas a suspected replica's does.
- `fsck` reports absent and corrupt replicas apart.

Decommissioning is also a second dimension: an unreachable replica on such a node is not expected back. `BlockAssessmentTest` checks nine questions against all 16,384 combinations of 14 conditions.

Differences that were removed: `fsck` no longer asks a node with a hung disk; a purge asks a starting node like any other reachable one; a suspected replica that its node confirms is live even on an old disk;
the rack rule is reported for open blocks too. Two callers keep their own rule. The state machine cannot know liveness. `accept-directories` also trusts waiting nodes and invalid replicas on a returning disk.

## Explicit removals

From level 5, `UpdateReplicationCommand` names the retained and the removed replicas. The review also wanted the priority in the command. It is instead the number of retained replicas that still count when the entry
is applied, because a replica can become invalid in between. It is a new operation, not a new meaning of the old one, because a proposal can be applied after the finalization.
At level 4, `Level4BlockUpdates` translates the same decision into the old command. `RepairRunTest` passed 120 seeds at each level.

An adoption used to forge an inventory report that called the replicas of dead nodes absent, only to satisfy the state machine's own rule. By the code, such a report also withdraws that node's `declare-lost`.
No new command was needed: at level 5 the state machine checks only that the adopted copy is complete, and at level 4 the leader uses the existing `InvalidateReplicasCommand`. Until the finalization, `fsck` therefore calls those replicas corrupt.

The regression script `operator/restarting-old-node-prevents-repair` rolls from 0.2.0, which is now refused. It holds unchanged with 0.4.0 as `OLD_CHAINFS_HOME`.
