# Watches and the directory follower

## Problem

A consumer found new logs only by listing their directory again, and `tail -f` stayed on a rotated file.

## Options

Only the chosen ones were built, except for the wake-up below.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Source of events | A queue in the state, written by the commands | The Raft log is purged early, and holds requests, not their effects. The audit hook knows no closes, implicit parents or replaced files. |
| Subject of a watch | A path; an ancestor's event is delivered under the ancestor's name | A directory ID ends the watch when a directory is rotated. Reporting the watched path instead of the ancestor needs to know whether it existed then. |
| Rename across the boundary | `create` or `delete` with `moved` | A `rename` would name a path that the user may not list. |
| Permissions | Those at the commit, stored only for directories that not everyone can list, and the present ones of the watched directory | Present ones alone reveal old private names after a `chmod`, and do not exist for a deleted directory. |
| Cursor | An offset, and a tag of the cluster, the last restore and the leadership that wrote the preceding event | The log index at delivery gives one event different cursors. The queue keeps one expired record to check the tag. |
| Read barrier | Only before an empty answer or an error | An applied event is committed, so a barrier per response would only add Raft rounds. |
| Delivery | Rounds, 100 µs apart per response and at most 10 ms; equal watches share a page; idle ones are indexed by path | A response per log entry and watcher multiplies the leader's sends by the number of watchers. |

A follower's listing is newer than the events that it processes next. A stale `delete` of a directory would remove the files of its successor, and they would
be delivered twice. Each page therefore has a cursor, and each file ignores events up to the cursor of its path.

## Resuming a follower

At first, a position had only the offsets of files with delivered bytes. A file that entered and left the tree between two connections was silently missed,
and every deletion in that time was a possible gap. Now the position has a cursor, whose events the next follower replays behind its listing.

| Hazard | Rule |
|---|---|
| The cursor passes a file's creation before any of its bytes are delivered | An `OPEN` update gives the file a position before that cursor |
| A file is delivered and dropped, and then its creation is replayed | `REMOVE` follows a cursor beyond the removal |
| The deletion of a directory has no lengths | A position records that the file was closed at its offset, and any later change reports `OPEN` first |
| A file is truncated, rewritten to the same length and deleted | Events have the truncation count |
| A directory is moved in and out again, and no event names its files | A `GAP`. The cursor waits for the listing, so a restart cannot hide it. A new follower's root counts as such a directory. |

`DirectoryFollowerScenarioTest` stops the follower after random updates, among renames, truncations, deletions, storage crashes and elections. It also covers an expiry and a restore.
A follower that ignores its cursor fails 22 of its 34 cases.
A file that is deleted while it is open remains a possible gap, because nobody knows its flushed length.

### A close that a resume follows

A gateway closes a file at a disconnect, and a resume recovers its lease first. Followers left a rotated file at its close, so they silently missed what the resumed writer flushed.
`test_delivers_a_rotated_log_across_its_writers_failover` showed it. Such a close now leaves the file *suspended* for one lease timeout of the state's clock. Followers stay that long, and a later resume is refused.
A grace period in the follower alone would delay every rotation, and its clock would not agree with the resume's. A mount's `ftruncate` also ends its lease for a moment, and followers left there too. It now suspends the file, and an edit keeps that state.

### Denied files and directories

`cp -a` and rsync create private entries, and set their modes last. Another user's follower was denied the file, or saw no event inside the directory, and never tried again.
Retrying on a timer would cost a call per private file forever. So a change of mode, owner or group is now an event that only followers request, and they retry the file or list the directory.
It is stored only if the entry was not public, and delivered only to a user who lacked access. Otherwise each `chmod` would cost a listing, and a deletion before that listing would be a `GAP`.
`WatchAuthorizationIT` has both cases.

### A restore from the trash

`rm` made the consumer drop the file's position, so a restore delivered it again. Now the follower asks which removed files are in the trash, and postpones their `REMOVE`. It asks again every 10 minutes, because a purge has no event.
A flag in the `delete` event would not help a follower that starts after it. Continuing at the restored length would skip bytes that were deleted before their delivery, which is a reason to restore.

## Measurements

One busy host with a load average of 45 to 65 on 32 cores; six servers and the driver shared four of those cores. The figures are hints.

1,000 `mkdir` per second, open loop, three alternated runs of 4 s while the servers were still warming up. Delivery counts from the mutation's response.

| Watchers | Delivery p99, ms | `mkdir` p50, ms | Leader CPU per `mkdir`, µs |
|---|---|---|---|
| 0 | | 11.6, 7.1, 1.6 | 1,310, 1,870, 918 |
| 1 | 9.7, 3.8, 0.3 | 10.7, 5.2, 1.5 | 1,358, 1,828, 985 |
| 100, on a directory each | 6.4, 2.7, 0.3 | 11.8, 4.4, 1.5 | 1,538, 1,555, 973 |
| 100, all on the tree | 19.0, 12.8, 10.8 | 13.2, 3.3, 2.0 | 1,718, 1,075, 1,137 |

The noise exceeds the goal of 5% for 100 watchers. In the quietest run, separate directories cost 6% of CPU and no latency, and 100 copies of every event 24% and 0.4 ms.

One follower of 2,000 logs with uneven traffic got every record. Its p99 behind the flush, in consecutive phases of 5 s:

| Servers | 500 flushes/s, the first of each log | 2,000/s, three times | 4,000/s |
|---|---|---|---|
| Warm, before the wake-up | 956 ms | 91, 20, 1.6 ms | 8.4 ms |
| Just started, with it | 3,224 ms | 502, 169, 36 ms | 32 ms |

The wrong guess was that a created log can be polled on its chain. It has no committed pipeline before its first flush, so 2,000 of them polled the leader, with 1.2 cores on each side.
Now that commit is an `APPEND` event, and the polls slow down to one in 3.2 s: 0.29 cores on the leader and 0.15 in the client. First flushes at 40 to 200 per second then
arrived with a p50 of 2 to 4 ms and a p99 of 10 to 156 ms. The 3,224 ms above probably come from cold code on saturated cores; that was not isolated.
2,000 idle logs with data cost the leader 0.13 to 0.24 cores, and the client 0.06.

`bench watch` repeats both measurements. With everything on four shared cores, its second run on one cluster had a p99 behind the mutation of 0.6 ms for 100 watchers,
and behind the flush of 46 ms for 2,000 logs at 4,000 flushes/s. The first run, on cold servers, had 4.7 to 10.6 ms and 680 ms. Warm-up still dominated the servers' CPU time, so the watchers' cost remains unmeasured.

## Checks

`WatchPropertyTest` generates every command from its descriptor, and compares a copy that is kept by events with the listing, for three users and paths.
`CompleteWatches` does the same for each committed entry of a seeded run with faults. Its first failure was its own: it did not expect the error after a restore.
