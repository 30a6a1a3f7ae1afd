# A mirror lost or kept the wrong copy, and `sync` exited 0

Model testers found these on the released 0.5.0. Whatever the sync removed was in the mirror's trash, which no runbook mentions.

| How it showed | Cause | Fix |
|---|---|---|
| A directory's rename trashed the complete copy of an open log, and a failover had 15 of its 200 MiB. | An absent path was taken for a deleted file. Only an event could move a copy, and only a tagged one. | A copy records its original's ID. Before any deletion or replacement, the sync looks that up, and moves the copy. A directory moves with one rename. |
| A single sync dropped a directory that was renamed during its last pass. | The events that ended the passes were read before that pass's jobs. | It ends only when a read after the last job has no rename, return or concat of an initial entry. |
| A withdrawn version stayed until the rescan. | A directory's listing cannot see what a running job is about to publish. | An event of a directory also repeats the running jobs below it. |
| Content with equal CRC32C and CRC32 was not replaced. | Both are linear. | Bytes are compared, unless a tag shows that the copy came from the same version. CRCs then only look for the loss of an open block. |
| A snapshot's bytes of an open block were tagged as sealed. | A snapshot reports every file as closed. | `has_open_extents` selects the tag of an open log. |
| Retention expired the copy of a live log. | No flush advances the original's time. | Such a copy gets the destination's present time, and a snapshot reports its own time for such a file. |
| A failback filled the trash with copies of expired files. | The sync did not know the destination's policy. | It omits and counts a file that has expired by the destination's clock. |
| A rollback recreated a renamed directory without its retention policy, and the restored files expired. | Policies are in no snapshot. | The directory is renamed back. Otherwise a file that would expire is an error. |
| Changed headers, and keys with a final slash, were not copied. | Listings have no headers, and directories were skipped. | Statuses and listings have a digest of the headers. |

A user's sync also could not delete its copy of nested read-only directories, and a running sync waited forever for a source that was rebuilt at its address. It now grants itself access, and exits 1.

With `--no-owner`, a copy had its original's group bits under another group. It now gets only the bits that the original gives both its group and others, and its permissions change before an append.

A model tester found two faults in this fix. It renamed a file that an application was writing in the mirror; an open file is now taken over first, which refuses that (`neverRenamesTheFileOfAnApplicationInTheDestination`).
And the tag of an open log's copy survived another program's append. A single sync now includes the length. The tag that `--follow` sets cannot, so its low bits hold the copy's edit count, which every further writer raises.
`replacesTheCopyOfALogToWhichAnotherProgramHasAppended` failed without that. Comparing bytes for all such copies would transfer every open log again at each restart.

## Options for renames

- **Delete only after all other changes are mirrored.** It needs no format, but a replacement cannot wait: the new log would not be mirrored meanwhile, and a swap has no order. One failing path would stop all deletions.
- **A tag that can be decoded.** 64 bits do not hold a file ID and a truncation count after a restore.
- **An origin ID beside the tag,** at level 6. It is only a hint where to move a copy; the job of the new path verifies the copy as before. This was built. Below level 6, events and tags move copies as they did.

An entry that is in the way, and has an original elsewhere, gets a temporary name and its own job. So chains and cycles of renames need no planning, and a killed sync leaves nothing that the next does not understand.

## Costs

- A failback, and the first sync into a tree that something else has filled, read both sides through the sync instead of comparing CRCs on the nodes. So does `--checksum`.
  Trusting the tags of the opposite direction was rejected, because the owner of a source file can set them.
- Each deleted or replaced copy costs one lookup in the source. The first scan after the finalization sets the origin ID of every copy.
- Each copy's inode has ten more bytes.

A concat is no rename, and has [its own fix](mirror-trashes-concatenated-bytes.md).

## Tests

`SyncModelIT` changes a source between the jobs of single and following syncs, and checks after each job that the mirror has lost no byte of a file that the source still has. Three planted bugs must be found. A build runs 4 seeds, and 48 passed once.
`SyncIT` has a test for each of the last six rows.
