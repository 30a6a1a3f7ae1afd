# A low repair rate ended repair

**Found by** an independent model tester. With `storage.repair.rate=64KiB`, each copy of a 3 MB block timed out and started again.

**Cause.** The leader's timeout assumed 256 KiB/s per copy, but the target shares its configured rate among all copies.

**Fix.** Each timeout doubles the next one for that block, up to 1,024 times. A timeout for the lowest rate would have let a hung target hold a block for days.
The rebalancer uses the same code, and copies for lease recovery are not paced. A related lead held too: a reloaded `rebalance.rate` did not end a running throttle. Now it does.

**Tests.** `RepairTest.copyThatIsSlowerThanItsFirstTimeoutFinishes` and `reloadedRebalanceRateEndsARunningThrottle` failed without the fixes.

**Cost.** At such rates the discarded attempts take up to twice as long as the successful one, and a new leader starts with the short timeout. A backlog of many blocks needed [another fix](throttled-repair-backlog.md).
