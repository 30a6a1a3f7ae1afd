# A journal without inodes blocked deletions and restarts

- **Found by** an independent model tester. With 4 shards and an 8 MiB journal, 24 logs grew the journal to the last inode. Deletions then failed to fence their writers, and restarts failed with `probe-0: No space left on device`.
- **Cause.** Freeing a segment needs a log record, but nothing kept room for one. All shards shared four reserved inodes, which the batches of admitted appends could take. Later records filled segments that only the next regular checkpoint, at least four segments later, would free. Each segment from the reserve also admitted appends again for a moment.
- **Relation to the previous fix.** By the code, the deadlock is older than the rule that a required segment leaves one inode. That rule made it occur one segment earlier.
- **Fix.** The journal's file system reserves four inodes per shard. Appends are refused until the spare segments exist again. Meanwhile the log writes a checkpoint in each segment, so records without replica bytes alternate between two segments.
- **Test.** `FullDiskTest.deletionsAndRestartsSucceedAfterTheJournalHasExhaustedTheInodes` hung with 1, 4 and 8 shards without the fix. Two older tests of that class got the added reserve as extra inodes, so they can use as many as before.
- **Cost.** Creating a replica file or a spare segment on the journal's file system probes with four temporary files per shard instead of four. The time was not measured.
- **Limit.** Another process can still take the reserve. Relocations did not: with 600 open replicas of 3,000 bytes and seven journal limits around the inode limit (6,500 to 10,000 KiB), a simulated store restarted and deleted them all.
