# A reader reported "every replica is corrupt" while two were only unavailable

**Found by** the simulator, in seeds 70009810 and 70014910.

**Symptom.** One replica of a block was damaged, and the disks of the other two were briefly unavailable. A read failed at once with
`CHECKSUM_MISMATCH`, instead of waiting for `client.read.timeout`. No data was lost, and no wrong byte was returned.

**Cause.** `RangeCall` gave up once every listed replica had answered with a mismatch three times. The leader lists only valid
replicas, and an unavailable one is invalid until it returns, so the list had one entry.

**Fix.** The read gives up early only if the list has at least three replicas. Otherwise it locates the block again until its timeout.

**Test.** `ReturningDiskScenarioTest.readerWaitsForUnavailableReplicasIfTheOnlyListedOneIsCorrupt`.

**Cost.** If the last replica of a block is corrupt, a read fails after the timeout, with `BLOCK_UNAVAILABLE` and the node's error.
