# A restored copy of a running group commanded that group's nodes

**Found by** an independent model tester, who checked a backup by restoring and starting it at another address. The copy recovered
the live logs. The nodes witnessed its higher index, so the real leader stopped for good.

**Cause.** A leader called every node in its state, and a node obeys any leader with its cluster's UUID and a higher index.

**Fix.** `NodeClient`, through which every fence, copy, listing, seal and deletion passes, sends nothing to a node that has not
registered since the restore. A node registers only through its own `metadata.addresses`. Probes and length queries bypass
`NodeClient`, but witness no index. The check is on the leader, so it also protects nodes of 0.3.0.

**Test.** `RestoreScenarioTest.restoredCopyOfTheGroupLeavesTheRunningClusterAlone` failed with the real leader's stop.

**Cost.** Such a copy answers no call that names a path while three of its nodes serve another group.
