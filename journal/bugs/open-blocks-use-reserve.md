# A batch job's open blocks used up the logs' reserve

**Found by** a review of the code. In the simulator, nine batch writers with open blocks of 8 MiB filled disks of 64 MiB despite a reserve of 25%, and a log failed after 300 s.

**Cause.** Only the placement of a new block checked the reserve. A block that was already open could grow into it, and so could any rebuild.

**Fix.** Each heartbeat response tells the node its reserve. Below it, the node refuses new bytes of bulk streams that have never flushed, with `NO_SPACE`.
Their writers move to other nodes or wait, as for a full disk. Their rebuilds get no new member in its reserve. Older servers ignore both new fields, so no feature level is needed.

**Rejected.** Charging each open block's capacity at the leader. A new file's first block has 128 MiB before anyone knows whether it is a log, so idle logs would stop batch jobs on empty disks.

**Other users of the reserve.** Repairs and lease recoveries keep it, because they protect stored bytes. So do clients of 0.3.0, which do not mark their streams,
and the first 512 KiB of any stream. Free space is compared once per heartbeat.

**Test.** `SpaceReserveScenarioTest` failed without the node's check.

**Cost.** A batch writer that would have finished inside the reserve now waits for space. A bulk stream whose first flush follows its opening may need one chain change there.

## The rebalancer used the reserve too

- **Found by** an independent model tester. A new node whose disk was 70% used by other files was filled to 588 KiB, with a reserve of 27 MiB.
- **Cause.** Utilization counts only replicas, and a move required only space for its block.
- **Fix.** A move also requires space for the reserve, and for the target's moves that are running or ended within two heartbeat intervals.
- **Test.** `CopyTargetTest.rebalancingStopsAtTheReserve` fails without the fix.
- **Cost.** Such a node stays below the utilization of the others.
