# A Flink restore accepted a deleted pending file

**Found by** a model tester. `commitAfterRecovery` only warned if neither the hidden file nor its target existed, so the checkpoint's records were missing.

**Cause.** It assumed that a consumer had removed a committed target.

**Fix.** The restore needs evidence of the commit: the target, live or in the trash. Looking for the hidden file in the trash instead would miss permanent deletions, and those of other users.
Nothing distinguishes the remaining cases, so the restore fails unless `fs.chainfs.ignore-missing-files` is set.

**Test.** `FlinkFileSystemIT.restoreFailsWithoutEvidenceOfTheCommit`.

**Cost.** A job whose consumers move or permanently delete committed files needs that option.
