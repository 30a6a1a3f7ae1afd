# A decommission waited for a pipeline that no writer had opened

**Found by** an independent model tester. With another node down, a new log got the decommissioning node as a last resort, and its writer stayed idle.
The empty node reported "1 replicas remain", and `admin decommission --wait` did not return.

**Cause.** Unopened pipelines were dropped only by the scan at the start of the decommission.

**Fix.** The leader scans the node again every 3 s once it has only uncommitted replicas. Dropping them earlier was rejected: a rebuild that needs
the node and takes over 3 s would restart for as long as the node drains. A maintenance needs no repetition, because nothing waits for such a node to become empty.

**Test.** `NodeRetirementTest.unopenedPipelineFromAfterTheScanDoesNotBlockADecommission` failed before.

**Cost.** The leader reads up to 128 block records per decommissioning node every 3 s.
