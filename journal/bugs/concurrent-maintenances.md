# Concurrent maintenances left no three hosts for writers

**Found by** an independent model tester, from reading. A test then showed it; it was not tried on real processes.

**Cause.** Maintenance commands run one after another, but the count of the remaining hosts was checked when each arrived.

**Fix.** It is checked in the command's turn. Concurrent decommissions have the same gap and were left unchanged: such a node keeps each replica until it has been copied.

**Test.** `NodeRetirementTest.concurrentMaintenancesLeaveThreeHostsForWriters` failed before.

**Cost.** That refusal now waits for earlier maintenance commands.
