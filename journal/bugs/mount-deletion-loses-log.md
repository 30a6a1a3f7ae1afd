# A deletion on a mount destroyed what a log had flushed after its copy

**Found by** model testers.

**Effect.** `cp log copy && rm log` exited 0, and the bytes that the log synced in between were gone. So were those of a one-thread `mv`, if the kernel evicted the log's directory.
A failed lookup made a later, harmless `unlink` fail with `EBUSY`. A replacing rename failed the old file's readers with `ESTALE`.

**Cause.** The mount guessed from a thread's earlier requests whether a deletion ended a move, and deleted permanently otherwise. No request says so.

**Fix.** Every unlink and replacing rename uses the trash, and `CopyDetector`, `ReadVersions`, `RefusedRenames` and the requests' thread IDs are gone. A reader opens its stream at `OPEN`, and its signed handle reaches the trash.

Without a trash, `DeletionGuard` refuses a file with a writer, and once a file that has changed since the mount read it. It knows file IDs, and no threads.

| Rejected without a trash | Because |
|---|---|
| Refuse every nonempty file | It is the only rule that loses nothing, but `rm` would stop working for an operator who chose permanent deletions |
| Always compare with the first read | One `cat` of a live log would fail logrotate's deletion weeks later |
| Always compare with the last read | Built first, except after a failed rename. A model tester hid the growth with `tail`, so every read within an hour counts too. |

**Remaining, without a trash.** A log loses its late bytes if it is closed before the deletion and the copy was made through another mount, or if the move takes over an hour without a failed rename, and another program opens the log in between.
The mount then sees the same requests as for the `rm` of any closed file, so only the first rejected rule helps. `MountMoveIT.deletionIsRefusedIfACopyThroughAnotherClientLacksBytes` is the expected failure.

**Tests.** `MountDurabilityIT.everyDeletionAndReplacementGoesToTheTrash`, `failedRenameDoesNotFailALaterDeletion` and `test_readers_continue_after_a_deletion_or_replacement`.
`MountMoveIT` now runs the former `EBUSY` cases without a trash, with their assertions. Its two cases that need a trash are in `MountDurabilityIT`.

**Cost.** Deleted files hold quota until they are purged. An unlink or a replacing rename asks the leader whether the trash is enabled.
