# Usage, quotas, trash and audit

**Problem.** A batch job could fill the cluster, a deletion could be neither undone nor attributed, and a rename
could move entries beyond the path limits. Every command must do bounded work on one thread. The options were
compared by counting work; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Usage | Totals on every directory. A mutation updates one cached row per ancestor, and a log entry encodes each row once. | Totals only on quota directories, as in HDFS. Setting a quota, a rename between quotas and a recursive delete would each walk a subtree. |
| Counting version 1 entries | A replicated cursor over the entry table. A change propagates only through entries that the cursor has passed, so commands continue meanwhile. | A scan at start, which delays the restart by 50 million rows. Members would also scan at different log indexes and get different depth bounds. |
| Path limits | Upper bounds of depth and bytes in the totals, and a pruned listing when they do not suffice. | Exact maxima, which need a histogram per directory. Bounds alone, which refuse valid renames forever after one deep path is deleted. |
| Open blocks in a byte quota | A new block's capacity is cut to what remains. | Reserving full blocks, as HDFS does: 2,000 open logs would reserve 250 GiB. Checking only sealed bytes, with which one writer overshoots by up to 16 blocks. |
| Trash | Inodes without a parent, indexed by user and path. | A visible `/.Trash`, which needs a writable directory per user, drops the protection of private ancestors and lengthens paths. Unlinking with a delayed reclaim, which drops the flushed bytes of open blocks. |
| Trash age | The state's monotonic clock. The leader appends one entry per interval while the trash is not empty. | The wall clock, with which one wrong leader would purge everything. |
| Expired files | They go to the trash by default. | Immediate deletion, with which `7m` for `7d` destroys a week of logs. |
| Audit records | Every member logs what it applies, and another thread formats it. | Logging in the leader's handler, which loses a committed mutation when the leader crashes and repeats retried ones. |

## Wrong first guesses

- Concat counted its sources against the target's entry quota, although they vanish. Writing the fault test's
  sequential model, which compares usage before and after, showed it.
- The first trash index was keyed by path alone and filtered by user. Its page tokens would have revealed other
  users' paths.
- Cutting a block's capacity made `put` hang, because the writer assumed that every block has the file's block size.
- The simulator's first run failed 4 of 600 seeds with vanished files. The workload had restored expired files
  into a tree with a retention policy, where their old modification time expired them again. The manual now says so.
- The space reserve for logs first relied on heartbeats alone. On simulated 64 MiB disks, one batch writer used the
  whole reserve, and a new log waited 300 s and failed. Placement now charges recent blocks too, and requires
  the reserve to remain after the block.
