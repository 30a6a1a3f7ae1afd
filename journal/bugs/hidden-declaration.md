# An unused declaration in a mount point covers a later start

Found by a review of the code.

- **How it shows:** `replaced` is created in a bare mount point, and the disk is mounted before the node starts. Any later start without the mount uses that file, and stores replicas in the mount point.
- **Cause:** the node renames only the declarations that it sees, and a declaration does not name the refusal that it answers.
- **Fix:** once a start has no pending declaration, it updates the file `started` in each directory. A declaration with an older modification time is ignored. For a node whose directories are all unmounted, the leader compares the declarations with the start time of the node that they would replace, from feature level 4.
- **Second fix:** a declaration that was created and hidden while the node ran was newer than the start. Each return or replacement of a directory now updates `started` too, and heartbeats carry the time to the leader. The running node keeps a time per directory, so two disks can be replaced together.
- **Tests:** `MountPointTest.declarationThatAMountHasHiddenCoversNoLaterStart` failed without the fix. `hiddenDeclarationOfTheJournalIsStale` and `MountPointScenarioTest.declarationsThatPrecedeTheLastStartAreStale` cover the journal and the whole node. `declarationThatWasHiddenBeneathARunningNodeIsStale`, `declarationThatPrecededTheMountOfAReplacementIsStale` and `declarationsThatWereHiddenBeneathARunningNodeAreStale` failed without the second fix.
- **Cost:** one empty file and one sync per directory and start or return, a metadata log entry per return, and five protocol fields. A declaration for the next start must be repeated if any directory returns first. After the clock is set back, a declaration may need `touch -d`.
- **Limit** (from reading): a declaration stays valid if the node noticed neither the unmount nor the mount.
- **Open** (`UnrecordedDirectoriesTest.staleDeclarationIsRefusedByANewLeaderBeforeFinalization` is expected to fail): below feature level 4, [only the leader's memory](replacement-before-finalization.md) has the start time of a node that lacks all its mounts.
