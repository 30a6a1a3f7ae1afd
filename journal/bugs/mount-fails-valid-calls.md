# A mount failed valid calls, or stopped

**Found by** model testers.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `du` of a large tree filled the heap | Only the kernel's `FORGET` removed a node | Beyond one node per 4 KiB of heap, the oldest closed files' entries are invalidated | `NodeTableTest.evictionOmitsOpenFilesAndDirectories` |
| A `stat` during a rename left descriptors with `ESTALE` | The lookup stored the former name afterward | A location has the time at which its read began | `NodeTableTest.lookupFromBeforeARenameKeepsTheNewName` |
| A directory that another machine had moved gave `ESTALE` | The kernel only tries the locks for moving its entry | The former entry is invalidated first. A timeout of 1 s ends the deadlock for which this was once rejected. | `remotelyMovedDirectoryOpensBesideLocalRenames` |
| `lseek` blocked for 5 s beside a rename in the root | Its helper's lookup needed the root's lock | The aliases are in a hidden directory, which is looked up at the start | `test_end_of_file_beside_a_rename_in_the_root` |
| logrotate could not replace its state file | Its lock's descriptor held the lease | A rename ends a local lease that neither appends nor has changed anything | `test_locked_file_can_be_replaced` |

At first that lease ended before the leader had checked the rename, so a model tester's `EPERM` failed an idle writer. It now ends only after `LEASE_HELD`
(`MountDurabilityIT.refusedRenameKeepsTheLeaseOfItsDestinationAndItsCopyUsesTheTrash`).

**Remaining.** The leader checks quotas after leases, so a rename that fails with `EDQUOT` still ends that lease. `open` gives `ESTALE` if another machine replaces the file during both of the kernel's attempts,
because a lookup yields no handle that reaches the trash. Directories are not evicted, because the mount cannot see a working directory, whose `getcwd` would fail. A moved directory that is in use keeps its entry, and can still give `ESTALE` once.
If the kernel evicts the hidden directory, the next such `lseek` can still meet the deadlock.
