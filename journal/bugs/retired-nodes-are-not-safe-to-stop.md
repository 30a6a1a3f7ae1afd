# Nodes that were reported as safe to stop were not

**Found by** an independent model tester, who showed the first three cases on real processes and read the others from the code.

| Effect | Cause | Fix |
|---|---|---|
| A file was confirmed on three decommissioned nodes while the others restarted, and was lost with them. | The fallback of `ChainPlanner` took every serving node. | It excludes emptied decommissioning nodes, also for rebuilds and lease recoveries. |
| A node was `decommissioned` while it held the quarantined replicas that the undo of a restore needed. | The state counted only referenced replicas. | It stays `decommissioning` and names the purge. After a restore it also awaits its comparison. |
| An unopened pipeline committed on three nodes in maintenance. | `MaintenanceCheck` sees only committed members. | A maintenance drops the node's uncommitted pipelines before it is confirmed. |
| A new block went to three nodes in maintenance while all others were down. | The same fallback | The writer waits while no node outside maintenance is usable. |
| A delayed duplicate of `--cancel` returned a node to service. | The requests had no call ID. | They pass through the retry cache. |

An allocation that is in the log while a decommissioning node loses its last replica can still give it one. The state then returns to `decommissioning` with that commit.

**Tests.** All five cases of `NodeRetirementTest` failed without the fixes.

**Cost.** Writes stall where they used to fall back on such nodes. `decommission --wait` waits for the node's quarantine.
