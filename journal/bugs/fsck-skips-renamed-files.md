# fsck skipped renamed and staged files

**Found by** an independent model tester. A job renamed its directory from a path that `fsck /` had not visited to one that it had, and `fsck` exited 0 although a block was missing throughout.

**Cause.** `fsck` walked only by path. That also misses a move to the trash, and staged files.

**Fix.** If the walk of a directory finds nothing, the leader scans all blocks in order of ID, and checks those below it whose files the caller can list and read.
`fsck` then checks the entries that have reached the trash meanwhile. Using the leader's block counts instead was rejected, because they lag by seconds and rest on records.
A check against a leader of 0.3.0 still only walks, and can miss a file that is renamed meanwhile.

**Tests.** `FsckIT` failed without the fix. `AdminTest.checkOfAllBlocksIsPagedAndNamesThePath` covers the pages, and `PermissionsTest.blockFilterSelectsOnlyFilesThatTheCallerCanListAndRead` the permissions.

**Totals.** The summary omitted the blocks that only the scan had found, as in "0 files, 0 blocks: 1 missing". It now counts those with a problem, and their files. `FsckIT` failed before.

**Cost.** A clean check asks for each replica twice, and that of a small directory scans the records of all blocks. With about 20,000 blocks on three cores, a directory
with one file took 1.8 to 2.3 s, and the file alone 1.1 to 1.4 s (three runs). In an administrator's `fsck /`, blocks of a permanently deleted file count until they are reclaimed.
