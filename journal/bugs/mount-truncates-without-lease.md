# A mount truncated without holding the lease

**Found by** a model tester.

**Effect.** An `open(O_TRUNC)` failed with `EBUSY` after it had emptied the file. `ftruncate` admitted a second writer, and failed its descriptor for good beside a rename of the directory or with the mode 0444.
A refused asynchronous write cut another writer's synced bytes. A log with over 16,384 appends could not be truncated.

**Cause.** Closing, truncating and appending were separate mutations by path, with the leader's delay of 11 ms between the last two. And `OPEN` has no length in its reply, so the kernel kept the one from before
the wait for the lease. It truncates to that after a failed extending write.

**Fix.** From feature level 6, `Append` can truncate (`LeasedTruncations`). For `ftruncate`, the writer seals its blocks but keeps its lease, which then names the file and is replaced by that mutation.
An open publishes the length that it leased.

One mutation frees at most 16,384 blocks, and the client repeats it under the lease. Freeing them in the background was rejected: extents are keyed by file ID and end offset, so the next append would collide with
rows that are still to be freed, and a generation in the key does not help a truncation that keeps many blocks. So readers can see the lengths of the steps, and a failure between them leaves a longer prefix.

**Second fix.** A model tester emptied files with an open that SIGTERM then failed, because the mount checked for its shutdown after the commit. `ShutdownGate` now refuses every mutation before it starts,
and the shutdown waits for the replies to admitted ones (`MountDurabilityIT.mutationThatTerminationRefusesChangesNothing`).

**Remaining.** Below level 6 the two mutations stay. A lost race there gives `EIO`, which admits an effect, instead of `EBUSY`.

**Tests.** `LeasedTruncationTest`, `MountDurabilityIT.truncatingOpenHasTheLeaseWhenItTruncates`, and in `check_mount.py` `test_ftruncate_keeps_the_lease_and_needs_no_path` and `test_open_that_waits_for_a_writer_gets_its_length`.
