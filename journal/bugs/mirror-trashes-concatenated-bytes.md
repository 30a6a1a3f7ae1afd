# After a `concat`, a mirror trashed bytes that the source still had

- **Found by** a model's review, and shown on two real clusters. A quota kept the target's copy short, and `sync --delete` moved the copies of the sources to the trash.
- **Cause.** A source of a concat has no original any more, like a deleted file, and its job ran independently of the target's.
- **Fix.** From level 6, a concat stores a `ConcatRecord` for each source: the target's ID and the range. `FindConcatTargets` follows these records to the file that has the bytes now, also in a snapshot.
  A copy without an original stays until the target's copy has a tag of that file and reaches the end of the range. If another entry needs its path, it gets a temporary name.
- **Tests.** Three expected failures of `SyncIT` now pass. `pendingConcatDelaysNoOtherDeletion`, `ConcatTargetTest` and `SyncModelIT.mirrorKeepsConcatenatedBytes` are new.
- **Cost.** One row per source, until its first block is freed, and one more call before a copy without an original is deleted or replaced. Not timed.
  A quota must have room for both copies, as it must for the trash.
- **Limits.** Both clusters need level 6. Bytes are followed through 64 successive concats, which bounds the query and a block's list of IDs.

| Option | Result |
|---|---|
| Hold every deletion until the earlier jobs have finished, and while a file with an edit count fails | Built first, and removed. A model tester showed both of its errors: a reopened log blocked the deletions that would free its quota, and a target that could not be opened blocked none. A replaced copy had no protection. |
| Pair the `delete` and `close` events of one command | Rejected. A single sync, and a follower's first scan, have no events of an earlier concat. |
| Let every failure hold the deletions | Rejected. One unreadable file would let the mirror grow for ever. |
| Expire the records after a time | Rejected. A sync from cron may come later, and the block's removal needs no queue. |
| Store the original's first block ID in the copy | Rejected. A block names only its live file, so a snapshot could not answer. |
