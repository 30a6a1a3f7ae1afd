# The directory follower skipped flushed bytes without a report

Model testers found these on the released 0.5.0, with plain use and a consumer that was stopped or behind.

| How it showed | Cause | Fix |
|---|---|---|
| A log was written and truncated while its position was 0, and no `TRUNCATE` arrived. | `isTruncated` required an offset above 0. A new file took its count from a listing, which also made the tracker skip the older events. | Every change of the count is reported. A page of a listing is applied only when the events have reached its cursor, so a file gets the count of its first event. |
| A directory left the tree, its closed log grew, the directory returned, and the log was removed: `REMOVE` without an error. | Renames and deletions were taken by their kind, and the log was still believed closed. | Both compare their length and truncation count. An event below a directory that is not listed yet starts a pass, because an open block shows in neither. |
| With 10,000 files in the trash, a restarted follower dropped the newest, and delivered it again after its restore. | The order of eviction was that in which this process had seen the removals. | The trash query returns each entry's ID, which ascends. |
| Python passed an unread log in the trash with a logged warning. | It ignored the `error` of `trash`. | It reports the gap at once, and marks the position as closed, so that no restart repeats it. |

Ordering the evictions by the replayed events was rejected: a restarted follower knows no path for the files of a trashed directory, and no order for its older files.

**Costs.** A listed page takes one more call if the cluster had events since the last poll. The truncation of a file that was empty is reported too, and raises in Python without `on_gap`.

## The model

`DirectoryFollowerModelTest` runs random creations, appends, truncations, concats, renames, deletions, restores and purges of files and directories, inside and outside the tree, beside a consumer that stops after any update.
Each byte that a file had in the tree must arrive once, or be covered by a later report for that file. A `GAP` covers only files whose directory has left, and nothing covers bytes that the tree still has.
The older scenario test cleared its expectation at each truncation, and never brought a directory back. Four planted bugs must be found. The released follower fails within the 100 seeds of a build, and the fixed one passed 3,000.

`restartedFollowerDropsTheOldestOfTooManyTrashedFiles` and Python's `test_unread_log_in_the_trash_is_one_gap_and_continues_after_its_restore` cover the last two rows.
