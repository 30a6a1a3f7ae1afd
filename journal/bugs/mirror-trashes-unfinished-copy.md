# A mirror trashes an unfinished first copy whose original was renamed

- **Found by** a model tester. A quota stopped a copy, the source renamed the file, and `sync --delete` moved the copy to the trash, where it held the quota.
- **Cause.** A copy gets its origin ID only after its first transfer, so until then no lookup finds its original.
- **Open.** No fix was tried. Setting the ID right after the creation costs one more mutation per file. `isSuccessor` would also have to prefer a longer copy without a tag.
  Under load, 5 of 464 snapshots of a mirror lacked records of the preceding one, which fits this cause but is unproven.
- **Test.** `SyncIT.movesAnUnfinishedFirstCopyOfARenamedFile` is an expected failure.
