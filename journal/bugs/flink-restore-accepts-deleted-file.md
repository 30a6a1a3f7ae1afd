# A Flink restore accepted a deleted pending file

**Found by** a model tester. `commitAfterRecovery` only warned if neither the hidden file nor its target existed, so the checkpoint's records were missing.

**Cause.** It assumed that a consumer had removed a committed target.

**Fix.** The restore needs evidence of the commit: the target, live or in the trash. Looking for the hidden file in the trash instead would miss permanent deletions, and those of other users.
Nothing distinguishes the remaining cases, so the restore fails unless `fs.chainfs.ignore-missing-files` is set.

**Test.** `FlinkFileSystemIT.restoreFailsWithoutEvidenceOfTheCommit`.

**Cost.** A job whose consumers move or permanently delete committed files needs that option.

## A target in a deleted directory

A model's review found that the restore failed after `rm -r` of a committed partition, because the trash lists only the deleted directory. Accepting any deleted ancestor would also accept a file that was never committed.
`ListTrash` can now find the entry that contains a path, among up to 256 deletions of its ancestors. A leader of 0.5.0 ignores that field, so the restore then fails as before.
`FlinkFileSystemIT.restoreFindsItsTargetInADeletedDirectory` failed without it.
