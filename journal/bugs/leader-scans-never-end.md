# Repair and inventory passes did not end while blocks arrived

**Found by** a review of the code, after an independent model tester had found the same mistake in the scrubber.

**Cause.** `RepairScheduler` and `InventoryComparison` ended a pass only at a short page. While new IDs arrived faster than the cursor advanced,
repair never returned to skipped blocks, and a node was never verified.

**Fix.** A pass ends at the last ID that was issued at its start. A comparison continues above it until it meets a referenced replica, so that it quarantines all replicas of another history.
`NodeScanner` reads nodes that get few or no new replicas, `UnderReplicationScan` has a sample size, and the rebalancer may move any replica.

**Tests.** Both tests of `ScanProgressTest` failed without the fix. **Cost.** None known.
