# The mirror's lag was no upper bound

Model testers saw lags of 0.1 to 16 s while the mirror lacked files of 24 to 46 s ago, on the released 0.5.0. The lag was dated by the arrival of any answer, and started at zero.

It is now the time since the start of the last confirmed read of the source whose changes are all in the mirror.

| Trigger | Fix |
|---|---|
| More than one page of events, a paused sync, or a deposed leader | Only an empty page counts, which has passed a read barrier, and only from its request. A busy source has no empty page, so the sync reads the end cursor every 200 ms, and counts that read once the watch has reached it. |
| A restart | The first scan has no date, so the lag is `+Inf` until it has finished. |
| A restore of the mirror, or the replacement of its root | The sync reads the root every 500 ms, and starts such a scan. |
| A delayed answer of a storage node (found by reading) | It counts from its request, unless it is the punctual end of an idle poll. |
| A rescan's job stops a log (found by reading) | The job takes over the log's date. |

While the mirror is down, that read of its root blocks. So the lag grows also without changes, and events no longer pile up as jobs.

Dating every answer of a node by its request would have doubled the lag of idle logs to 6.4 s.

`lagCoversABacklogAndIsInfiniteAfterARestartOrARestore` and `lagCountsFromTheRequestOfADelayedAnswer` show the bugs. `SyncModelIT` compares both trees as soon as the lag is below the age of the last change.
