# `get` and `cp` exited 0 without a rotated file or directory

**Found by** an independent model tester. An entry was renamed and created again after its parent's listing, and the copy lacked the old content under either name.

**Cause.** The walk opened and listed entries by path, and noticed only a path that was absent.

**Fix.** It compares the file ID with the listed one, and reports a difference as an error. A file that is named as an argument may still be replaced.

**The same mistake elsewhere.** `chmod -R` and `chown -R` make that comparison too.

**Test.** `FileCommandsIT.wholeWalkReportsRotatedEntries` covers the walk, and fails without the comparison of either a file or a directory. The tester's script showed status 0 before the fix, and 1 with it.

**Cost.** `chmod -R` and `chown -R` make one more call per file; not timed.

**After an independent model tester's attempt.** A log that moved from an unlisted directory into a listed one was in no listing, and the status was 0. `WholeTreeWalk` now lists
the modified directories again. It visits entries with an unknown file ID, or reports them if their path was already visited. Reporting every modified directory would have failed
each copy of a tree that gains files. `wholeWalkFindsAnEntryThatMovesIntoAListedDirectory` covers both cases. It costs one call and one status in memory per directory, and
two longs per entry.

**After a review of the code and another tester's attempt.** An entry that moved during both passes was still missed with status 0, as was one whose new directory was then renamed. The walk now repeats from the root
until two passes see the same directories with the same modification times. A tree that gains files never gets there, so the walk ends after eight passes. It then fails
if it has visited fewer entries that predate it than `GetUsage` counted at its start. Three cases of `wholeWalkFindsADirectoryThatMovesRepeatedly`,
`wholeWalkReportsADirectoryThatMovesDuringEveryPass` and `wholeWalkReportsAnEntryWhoseNewDirectoryIsRenamed` failed without that.

A quiet tree is listed twice and a busy one eight times; not timed. In a tree that changes during every pass, a deletion before the first listing looks like a move, and is an error too.

**Entries from outside the tree falsified that count.** So did a staged file that was published meanwhile, and a file created between the count and the query of the last file ID.
A client cannot tell an arrival from an initial entry. From feature level 4, each directory's usage record therefore counts the renames within its tree, and the arrivals by rename or restore.
`GetUsage` returns them with the last file ID and the IDs of staged files. Without an arrival the count is exact, and a pass without a rename within the tree misses nothing. If neither holds, the walk fails.
`wholeWalkReportsAMovingDirectoryDespiteArrivals` and `wholeWalkReportsAMovingDirectoryDespiteUploads` failed without that. `wholeWalkAcceptsUploadsThatAreRenamedDuringEveryPass` keeps an ingest directory copyable.

**A `concat` into a visited file** lost the bytes of an unlisted source with status 0, as an independent model tester showed. The record also counts those, and after one the walk checks its count of entries even if the tree
is quiet again. `wholeWalkReportsAnUnlistedFileThatIsConcatenated` failed without that, and `MoveCountTest` covers the three counters.

They cost up to three varints per directory record, and one `GetUsage` per pass; not timed. A walk that has missed nothing can now fail: if its tree has a `concat`, or renames during every pass, and also an arrival or over 16,384 open files.
It also fails after a `concat` of two unlisted files. Below feature level 4 the counters stay 0, so arrivals and `concat` can still hide an entry.
The two `wholeWalk…BeforeFinalization` tests in `UpgradeIT` are expected to fail.
