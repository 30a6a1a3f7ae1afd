# A lost seal was not repeated behind 1,000 idle replicas

**How it showed.** A model tester suspected it from the code. With 1,100 abandoned logs on a node, a later replica whose seal packet was lost was still open after 40 s.
The first version of the test passed without a fix, because a node without streams gets an inventory comparison when its replica count differs.

**Cause.** Each heartbeat named the same first 1,000 idle open replicas, and the first shard could fill the list.

**Fix.** Each shard cycles through its idle blocks, within its share of the list.

**Test.** `IdleReplicaReportScenarioTest` failed before.
