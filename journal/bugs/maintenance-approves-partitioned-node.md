# `maintenance --wait` approved nodes that only the members could not reach

- **Found by** a model tester. The command returned at once for each of a log's three nodes, while the log flushed on them. Stopping them made the log unreadable.
- **Cause.** An unreachable node counted as stopped: it had no streams, a block without a reachable holder had no conflict, and the command did not wait for a dead node at all.
- **Fix.** An unreachable node in maintenance reports its open replicas under a lease as streams. Its blocks need another available holder like any node's. The command also waits for a dead node.
- **Rejected.** A refusal of the maintenance: it must still postpone the repair of a rack that has already lost power.
- **Tests.** `PartitionedChainScenarioTest.nodeInMaintenanceHasAStreamUntilItsWriterLosesTheLease` and `stopOfAnUnreachableHolderConflictsUntilAnotherHolderIsAvailable`.
- **Cost.** For a node that really is down, `--wait` lasts until its writers have moved or lost their leases, and for as long as one of its blocks is missing.
