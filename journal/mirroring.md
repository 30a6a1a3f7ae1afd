# Mirroring without state

The first sketch was "a client program, built on watches, `awaitData`, `openResumable`, `resume` and `getChecksum`", with the usual comparison by length and time. Reading it against the
requirements gave counter-examples before any code was written.

| Sketch | Counter-example | Replacement |
|---|---|---|
| Equal length and modification time mean equal content | Files that close in one log entry share their time, and fixed-size records share lengths. Renaming one over the other is skipped forever. So is a rewrite with `setTimes`. | An origin tag in the copy's inode: a hash of the source's cluster, file ID and truncation count, and of the copy's length and truncation count. It is set after the verification, under preconditions. Without a matching tag, checksums decide. |
| The watch's cursor reveals a restore | A sync from cron, or a restarted one, has no cursor. A source that is rebuilt empty at the same address is no restore at all. | Directories carry a tag of the source's UUID and restore count. The confirmation names that tag, so a flag that stays in a unit file confirms no later restore. |
| Check for a restore at the start | It can come between a listing and a deletion. | Each change follows a check that follows the reads that caused it. That check also proves that the source's root exists. |
| A random writer ID, or `recoverLease` | A killed sync forgets its ID, so its files stay locked for `lease.timeout`. `recoverLease` would fence the application after a failover. | All syncs share one writer ID. `resume` then fences exactly them. |
| Compare, then append | Another sync appends in between. | The append requires the compared file ID, length and truncation count. |
| Read the source, then the copy | A faster sync makes the copy longer than the source seemed, and it is replaced. | Read the copy first. |
| Replay events on the destination | Listings are newer than events, so a replayed rename can put another file's bytes under a name. | An event only names a path to compare. A rename is a hint, taken per file and only with proof. |

A marker file was the alternative to tags. It would show up in every listing of the mirror, and could say nothing per file.

## What was not reused

- `followDirectory` has one queue for all files, cannot rewind one, and reports no directories or renames. One stuck copy would stop all logs. Each log instead has its own stream with `awaitDataAsync`.
- `WholeTreeWalk` lists everything twice, and reports moved entries as errors. A single sync lists once with `visitEntries`, and then applies the events since its start.

## Measurements

All figures are from a busy host with a load of 45 to 75. Two clusters of three storage nodes and one member, the sync and the driver shared four cores and one disk, with real syncs and no TLS.

| Case | Result |
|---|---|
| `programs/MirrorLag.java`, 2,000 logs, 2,000 records/s, f2ae3ac3 | p50 54, 50, 46 ms; p99 434, 432, 423 ms; highest 572, 524, 557 ms |
| The same at 1,000 records/s, 760abaca | p99 1,191 and 425 ms. The first run was the cold clusters' first load. |
| Repeated sync of 100,000 files in 100 directories, 760abaca | 1.7, 1.6, 1.5 s, beside 2.7, 2.9, 2.9 s for `ls -R`, which lists one directory at a time |
| Their first sync, while a build shared the cores | 246 s, beside 81 s for `put` |

The p99 is the pause between a log's increments: 0.2 ms per open log, up to 400 ms. It bounds the mirror's flushes, whatever the source's rate. Other pauses, and the main job's 400,000 records/s, were not measured.
When 2,000 empty logs got their first bytes at once, their 2,000 jobs took 7 to over 20 s on the saturated cores, which the lag metric reported.

`programs/MirrorChurn.java` made 1,530 random changes of 84 names in 12 rounds. The mirror was equal after each round, within 0.7 s. It checks convergence, not the states in between.

## Wrong guesses

- Renames were first taken only from events. But a rotation's close starts a job that already sees the new file, so the old copy would go to the trash and be copied again. That job now looks up its file ID.
- Snapshots have their own file IDs, so each new snapshot would have cost the checksums of everything. They now report `live_file_id`.
- The root's tag was set by the root's job. If that failed, the jobs of events still ran, and left a mirror that noticed no restore.

## Open

- Without `--follow --delete`, a renamed file is copied again.
- An open log has no tag, so each restart, and each single sync, reads its whole prefix on both sides' disks.
- A log that is over 8 MiB behind waits with the large files, of which eight are copied at a time.

## Equal CRCs

A model tester mirrored fixed-size records that end in their own CRC32C. The CRC32C of such a file does not depend on the payloads, so sync took a rotated log for a grown one, and kept a replaced file's old content.
Storage nodes now also return the CRC32 of a range, and both must match (`replacesRecordsThatEndInTheirOwnChecksums`). Comparing the bytes would send every untagged prefix between the sites, and a cryptographic hash
cannot be composed across different block boundaries. Someone who can write the source can still construct two contents with both CRCs equal.

## A sync of the parent after a restore

Only the destination's root was checked for another history. The same tester restored the source and synced the parent of the mirrored directory, which moved the only copies to the trash without a confirmation.
The first sync into an existing directory now checks all directories below it before it changes anything (`restoreOfTheSourceChangesNothingUntilConfirmed`).

## Outdated S3 headers after a rollback

A model tester rolled a source back to a snapshot with equal bytes and other S3 headers. Its mirror kept the old headers, also with `--checksum`. Sync assumed that headers change only with the file ID, but its own rollback sets them in place.
Listings omit headers, so sync now opens an original whose attributes differ, and `--checksum` compares the headers of both sides (`copiesHeadersThatChangeWithoutTheContent` failed before).
A change of headers that keeps the bytes, the file ID and both times needs `--checksum`. Hashing the original's tag into the copy's would notice it, but every failback would then read all data again.

## Since 0.6.0

`bugs/mirror-loses-renamed-copies.md` replaces the comparison by two CRCs, the handling of renames and that of headers. `bugs/mirror-lag-understated.md` defines the lag.
