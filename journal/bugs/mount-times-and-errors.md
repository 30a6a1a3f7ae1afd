# A mount's times and error numbers misled programs

**Found by** model testers.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| An incremental `tar` omitted a rotated log | `st_ctime` was the modification time | From feature level 6, an inode has a change time, which renames and changes of attributes advance | `incrementalTarStoresARotatedLog`, `test_changes_of_name_and_attributes_advance_the_change_time` |
| `st_mtime` jumped after `close` had returned | The lease's end set it | The close carries the time of the last write. It sets the change time, and a local `stat` waits up to 1 s for it. | `test_close_keeps_the_time_of_the_last_write` |
| A close without a write reverted another client's time, or backdated its append so that retention expired the file | A second mutation restored the time from before the open | The close keeps the stored time. Below level 6, the second mutation requires the writer's length. | `test_close_without_a_write_keeps_a_remotely_set_time` |
| `rm -rf` of a directory with a snapshot exited 0 | `rm -f` takes `EINVAL` for an absent name | `EPERM` | `forcedRemovalOfADirectoryWithASnapshotFails` |
| Java listed an unreadable directory as empty, and `access` allowed everything | `OPENDIR` and `ACCESS` checked no permission | `AccessChecks` applies the cluster's rule to the certificate's user | `MountAuthorizationIT` |

**Rejected.** Setting the time again after each close needs a second commit and ownership. Giving the change time the last write's value would hide bytes from a backup that ran between that write and its flush.
The writer's time applies only between the stored one and the close, so it cannot backdate a file. At first it was clamped instead, and a model tester's slow clock then left the time of a changed file as it was (`ChangeTimeTest`).

**Cost.** For a user without the role `ADMIN`, `opendir`, `access` and `chdir` take one metadata call more. A close that keeps a time no longer needs a second commit.
