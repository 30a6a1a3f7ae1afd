# A deletion was reported before its writer was fenced

**Found by** an independent model tester. A lookup by ID, `createDirectories`, `concat` and the trash listing showed an open file as deleted, and a
later flush succeeded. So did a flush after `rm` had returned, if the file was restored at once.

**Cause.** `DeletionBarrier` had a list of the requests that wait. `WriterFencer` looked for the files in the trash some time after the deletion.

**Fix.** The barrier takes the path fields from any request's descriptor, and by default waits for all deletions at, above and below them. Only
status and `createDirectories` ignore what is below their path, and a listing what is below its entries. The listing of the parent and the usage
of an ancestor used to pass, and now wait. An absent ID has no path, so it waits for all pending deletions. The fencer records the writers during the deletion, and a new leader
finds them by inode, wherever that is.

A new leader still missed a writer if, before its recovery was committed, its directory was restored and the file was renamed out of it. From
level 4 on, such a rename adds the inode to the deletion's record. `newLeaderFencesAWriterThatWasRenamedOutOfTheRestoredDirectory` failed without that.
A second deletion record for the inode was rejected, because it would also fence leases from after the deletion.

**Before finalization.** The record cannot change, so that gap remains. At level 2
the restore alone suffices. None of those calls has returned by then, and the file exists, so no byte is lost.

**Tests.** `everyKindOfLookupWaitsForTheFence` and `writerIsFencedAlthoughItsFileLeavesTheTrashAtOnce` in `DeletionScenarioTest` failed before.

**Cost.** While no member of a deleted file's chain answers, more calls wait for it, including `fsck` of its directory.
