# Journal files took the inodes that a start needs

Found by an independent model tester.

- **How it showed:** with four shards on a file system without free inodes, a restart failed with `checkpoint-2.new: No space left on device`.
- **Cause:** `ZeroedSegment` and required segments created files without regard to the reserve. At a start all shards wrote checkpoints concurrently, beside the temporary files of inode probes, while `reserve` frees one inode.
- **Fix:** a zeroed segment leaves four inodes and a required one leaves one. Each shard writes its first checkpoint under the lock that probes take.
- **Tests:** `FullDiskTest.growingJournalLeavesAnInodeForTheCheckpointOfEachShard` and `shardsUseTheLastInodeInTurnAtAStart` failed without the fix. The first now accepts `NO_SPACE` for replicas that cannot fit. The second interleaves disk tasks on threads, because the simulated disk runs each atomically.
- **Cost:** the checkpoints of a start are sequential. The time was not measured.
- **Limit:** a log that fills its spare segments while appends are refused needed [another fix](full-journal-blocks-deletions.md).
