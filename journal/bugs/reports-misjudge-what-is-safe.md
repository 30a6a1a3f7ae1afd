# Operators' reports misjudged what is safe to delete or erase

All five were found by a model tester on real processes. Each has a test in `OperatorReportScenarioTest`.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, `fsck` called 4,000 blocks missing with `0 unverified`. | Their moved replicas waited in the quarantine for their adoption. | For a block without a live replica, the leader asks the nodes that may have a quarantined one, and counts those as unverified. |
| `fsck` was clean although a file of a snapshot was unreadable. | A recovery had dropped its open block, so no record described the loss. | `SnapshotLossScan` compares the saved inodes that have open extents with their blocks. |
| Lost nodes that the source lacks were `decommissioned` with 0 replicas. | The restore marks their records as decommissioning. | They are `dead` with an unknown count, so `decommission --wait` waits. |
| The quarantine listed replicas that did not exist, and the export failed. | A deletion after a restore also quarantined absent replicas. | From level 6 it only forgets them. If their disk returns, the inventory comparison quarantines them. |
| Two concurrent decommissions left two hosts. | Both were checked before either was committed. | They share the queue of the maintenances. |

- **Cost.** While a quarantine exists, each page of `fsck` with a missing block makes those nodes scan their replicas. `fsck` of a tree with snapshots reads all saved entries.
- **Limit.** The count of missing blocks in `admin status` comes from block records. It includes blocks that await adoption.
