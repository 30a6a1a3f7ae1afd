# A mount failed valid calls, or stopped

**Found by** model testers.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `du` of a large tree filled the heap | Only the kernel's `FORGET` removed a node | Beyond one node per 4 KiB of heap, the oldest closed files' entries are invalidated | `NodeTableTest.evictionOmitsOpenFilesAndTheRoot` |
| A `stat` during a rename left descriptors with `ESTALE` | The lookup stored the former name afterward | A location has the time at which its read began | `NodeTableTest.lookupFromBeforeARenameKeepsTheNewName` |
| A directory that another machine had moved gave `ESTALE` | The kernel only tries the locks for moving its entry | The former entry is invalidated first. A timeout of 1 s ends the deadlock for which this was once rejected. | `remotelyMovedDirectoryOpensBesideLocalRenames` |
| `lseek` blocked for 5 s beside a rename in the root | Its helper's lookup needed the root's lock | The aliases are in a hidden directory, which is looked up at the start | `test_end_of_file_beside_a_rename_in_the_root` |
| logrotate could not replace its state file | Its lock's descriptor held the lease | A rename ends a local lease that neither appends nor has changed anything | `test_locked_file_can_be_replaced` |

At first that lease ended before the leader had checked the rename, so a model tester's `EPERM` failed an idle writer. It now ends only after `LEASE_HELD`
(`MountDurabilityIT.refusedRenameKeepsTheLeaseOfItsDestinationAndItsCopyUsesTheTrash`).

## A refused rename still ended that lease

The leader checked leases before quotas, so `EDQUOT` came after the release. From level 6 it checks the destination's lease last, and does not count that lease's reservation, which would refuse a rename that fits.
Without a trash, the mount's own `EBUSY` now also precedes the release. `MountDurabilityIT.renameBeyondAQuotaKeepsTheLeaseOfItsDestination` and `MountMoveIT.refusedReplacementKeepsTheLeaseOfItsDestination` failed before.
A quota that fills up between the two attempts still ends the lease.

## `open` gave `ESTALE` beside replacements

`OPEN` names the file of an earlier `LOOKUP`, only a signed handle reaches the trash, and the kernel repeats both once. After such a failure, the lookups of that path now open the file, which returns the status and a handle in one call.
Doing so for every lookup would sign a handle and send a page of blocks for each `stat`. `MountDurabilityIT.openForReadingSucceedsBesideReplacements` failed before.

An open for writing can still fail, because a file in the trash gets no lease. So can any open if the replacement bypasses the trash, as those of WebHDFS, S3 and Java do; a model tester showed that.

## Directories were never evicted

The invalidation of an entry fails `getcwd` in it, and detaches mounts below it. `FUSE_NOTIFY_PRUNE` of Linux 6.18 drops only unused entries, so the mount now sends it for directories.
For older kernels we rejected invalidating those that never got the `ACCESS` request of a `chdir`: a mount on a directory sends none, and its programs would then write into ChainFS.
`NodeTableTest.evictionOmitsOpenFilesAndTheRoot` covers the selection. On Linux 7.3.0, a mount with 32 MiB of heap kept 8,003 nodes after lookups of 12,000 directories, and `getcwd` in the oldest still worked.
By the kernel's design, a directory with a cached absent name counts as used until the kernel drops that name.

## Remaining

A moved directory that is in use keeps its entry, so a lookup at its new path gives `ESTALE` while a rename holds the kernel's lock. [No reply or notification avoids that.](../mount.md#a-directory-that-another-machine-has-moved)
`MountMoveIT.remotelyMovedOpenDirectoryCanBeRenamed` is the expected failure. A path also fails if another machine moves one of its directories during both of the kernel's attempts.
If the kernel evicts the hidden directory, the next such `lseek` can still meet the deadlock.
