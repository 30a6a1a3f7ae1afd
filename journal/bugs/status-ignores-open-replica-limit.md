# The status was Healthy while every node refused new replicas

- **Found by** an independent model tester. With 2,048 open logs on three nodes with a small cache, `put` failed, but the status page said Healthy and `admin status` counted three writable nodes.
- **Cause.** Heartbeats reported only free bytes, and not the limit of open replicas.
- **Fix.** `NodeLoad.open_replica_limit_reached` is set if any shard is at the limit. Such a node is listed as full, with that reason, and counts as writable neither on the status page nor in `admin status` and its gauge.
  Placement is unchanged: the node refuses, and the writer chooses another one.
- **Tests.** `AdminTest.nodeAtItsOpenReplicaLimitIsNotReportedAsWritable`, `NodeLoadsTest` and `CacheMemoryTest.openReplicasAreLimitedToThePagesOfTheCache` fail without the fix.
- **Cost.** One protocol field. The status can be Critical while blocks of other shards can still be written.
