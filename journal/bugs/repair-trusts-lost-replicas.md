# Repair deleted real replicas in favor of lost ones

**Found by** an independent model tester. Two holders were down for seconds, so blocks got a fourth copy. One holder returned with a replaced
data disk, and repair deleted a real replica as excess. With three such nodes, every block of a file was lost. `fsck` succeeded meanwhile.

**Cause.** `ReplicaCommands.evaluateBlock` kept the three oldest records, and a record counted from its node's registration. `fsck` guessed at a loss from
replica counts, which a new leader lacked and which included the replicas of failed disks.

**Fix.** `ReplicaCheck` asks the holders, with the `ListReplicas` call that every release serves. `BlockUpdateBatcher` lets a block with excess replicas
count three only if those three are confirmed. It uses the existing `unavailable_storage_ids`, so it protects a cluster before finalization too.

| Place | Result |
|---|---|
| Removal after a repair, a move, a decommission or a node's return | Needs three confirmations. A denied replica is invalidated at once. |
| A block that becomes less urgent | Its uncompared holders are asked first. |
| `fsck` | Always asks, because a disk can fail between two heartbeats. |
| `MaintenanceCheck` | Asks uncompared holders. Its shortcut also skipped open blocks with invalid members. |
| Status page, `Rebalancer` | Respect `NodeRecord.comparison_pending`. Below level 4, a new leader assumes it for all nodes. |
| A disk that fails and is replaced between two heartbeats | Started no comparison. It now raises `restoration_count`. |
| A replica that is adopted between the leader's decision and its command | From level 4, `known_replica_ids` defers the evaluation. Below it, that window of one commit remains. |
| A copy that ends while its target restarts | Is abandoned, because the comparison skips copy targets. |

**Tests.** Five tests of `LostDiskTest`, and `NodeFailureScenarioTest.diskThatIsReplacedBetweenTwoHeartbeatsIsRepaired`, failed without the fix.
The simulator had missed the bug because it damages at most two nodes. The new `RepairRunTest` failed in 38 of 40 seeds on the old code: 34 wrong results of `fsck`, 2 wrong removals, and 2 repairs that never ended.

**Failed attempt.** Completing a copy first and confirming afterward listed four replicas to readers for a moment, which `RepairTest` caught.
Marking every registered node `unverified` was rejected without a trial: after a restart of the cluster, every block would be urgent.

**Cost.** Three small calls per removal, and up to three per block of an `fsck`; not timed. The page says Degraded from a node's start until its comparison ends.

**Leads.** `InventoryComparison.recordDifferences` cannot quarantine a referenced replica, because the state machine checks the index again.
`RepairScheduler.chooseTarget` ignored failed targets. That seemed only to delay a repair, but [could stop it](repair-repeats-failed-target.md), and is fixed.
