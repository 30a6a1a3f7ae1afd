# Usage, quotas, trash and audit

**Problem.** A batch job could fill the cluster, a deletion could be neither undone nor attributed, and a rename
could move entries beyond the path limits. Every command must do bounded work on one thread. The options were
compared by counting work; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Usage | Totals on every directory. A mutation updates one cached row per ancestor, and a log entry encodes each row once. | Totals only on quota directories, as in HDFS. Setting a quota, a rename between quotas and a recursive delete would each walk a subtree. |
| Counting version 1 entries | A replicated cursor over the entry table. A change propagates only through entries that the cursor has passed, so commands continue meanwhile. | A scan at start, which delays the restart by 50 million rows. Members would also scan at different log indexes and get different depth bounds. |
| Path limits | Upper bounds of depth and bytes in the totals, and a pruned listing when they do not suffice. | Exact maxima, which need a histogram per directory. Bounds alone, which refuse valid renames forever after one deep path is deleted. |
| Open blocks in a byte quota | A new block's capacity is cut to what remains. Replaced by [reservations](quota-reservations.md). | Reserving full blocks, as HDFS does: 2,000 open logs would reserve 250 GiB. Checking only sealed bytes, with which one writer overshoots by up to 16 blocks. |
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

## Writers in the trash, retention's permissions, and Hadoop's trash

**Problem.** A writer below a trashed path kept getting acks for records that the expiry then purged. A user could expire
another's private directory by moving it below a policy. Hadoop's shell bypassed the trash. The options were compared by
reading; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Stopping a trashed file's writer | The leader proposes ordinary lease recoveries, 256 at a time, and answers at the first fence of each chain. This needs no new command, so it works at feature level 2. | Starting the recoveries inside the delete, which is unbounded and changes level 2. Waiting for the close, which needs three nodes. Deleting a replica, which loses flushed bytes. |
| What a call waits for | The unfenced deletions whose path overlaps its own (`DeletionBarrier`). They are stored from level 3, follow the moves of their ancestors, and end with a command. | Always the whole trash: one unreachable chain would block every `rm`. Inodes in the cached result (first version): a second caller found the path absent, or deleted its parent, without waiting. Fencing before the unlink: it needs two commands under one call ID, new writers can starve it, and level 2 cannot enforce it. |
| Retention's permissions | A move below a stricter rule passes the check of `rm -r`. The state machine refuses an unchecked one, which closes the race with other renames. Backdating a file needs the access to unlink it. | Checking at expiry with the mover's identity, which would have to be stored per directory and would leave files that silently never expire. |
| Hadoop's trash | A trash root that does not exist: the client turns a rename below it into a move to the trash. Hadoop's shell and Python's `hdfs` both use only `mkdirs` and `rename` there. | A `TrashPolicy` class, which needs client configuration and does not reach WebHDFS. A root named `/.Trash`: Hadoop deletes permanently every path that starts with the root's string, such as `/.Trash-1000`. |

A delete waits only for the writers that it removed. If one call is still waiting for an unreachable chain, a second call
finds the path absent at once. The simulator's check therefore counts a confirmation only from a file's sole deletion.

The clock of permanent expiry could gain 10%, so a wall clock that stayed ahead deleted 7-day logs 15 hours early. From level 3 it
gains 0.1%, twice NTP's largest slew rate. The cost: after an hour of downtime, such deletions are late by up to an hour for six weeks.
