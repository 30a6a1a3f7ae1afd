# Quota reservations and staged files

**Problem.** Eight parallel 100 MB uploads all succeeded under a quota of 200 MiB, because only a writer's own open
blocks counted. Trashed bytes counted nowhere. The command line and the gateway each replaced files by renaming a
temporary file, which skipped the write check of the old file, needed quota for both versions, let the second of two
creators win, and survived a killed uploader. The options below were compared by calculation; only the chosen ones were built.

## Reserving

Storage nodes enforce a block's capacity, so a quota holds exactly if capacities are reserved. The question is how
much one block may take.

| Capacity of a new block | Why not |
|---|---|
| The block size, as in HDFS | 200 MiB admits one writer. |
| All that remains, up to the block size | It admits two, and the third 1 KB file is refused. |
| A fixed eighth of what remains | n idle writers leave (7/8)^n: 200 MiB shrink to 4 KiB after 82 files. |
| The remainder ÷ (8 × open files) | They leave about n^(-1/8), a third after 2,000. But one idle log holds 25 of 200 MiB. |
| **The same, and at most 1 MiB or the file's length** | Chosen. An idle log holds 1 MiB. It costs about 8 more blocks per large file, and about 70 for one that fills the quota exactly. |

A quota that is at least 8 × open files × block size away changes nothing. Leases on byte ranges, renewed by
flushes, were rejected because they put metadata on the flush path.

The totals are kept in memory on the tree of open files and follow every change of a block record, so they need no
rows and no migration. The planner's fixed lookahead of 512 KiB would have made an idle log allocate 16 small blocks; it is
now at most half of the last block.

## Trash

Charging the former parent, with propagation like the other totals, fails when that directory is removed, which
is the usual next step after `rm`. An entry instead names the ancestors that had a byte quota. Purging the oldest entries
under quota pressure would need no user action, but a job could then make a mistaken `rm` permanent. The error names the
trashed bytes and the command instead.

## Staged files

| Question | Chosen | Rejected |
|---|---|---|
| Cleanup after a kill | An inode without a name, freed with its lease | Expiring temporary names: visible meanwhile, and a guess about age |
| Publication | A call of its own | Part of the close, which saves a commit, but try-with-resources would publish a partial file |
| Two creators without overwrite | The first holds the name until its lease ends | The first to finish wins, which is what users reported as the defect |
| Two replacements | Both proceed. The oldest gets the current length of the replaced file as credit | Refusing the second: a retry after a kill would wait 60 s even without a quota |

The first version stored the old length in each staged file. Eight replacements of one file then held eight times its length outside the
quota, and so did a loop that staged a replacement and renamed or deleted the old file. The credit is now derived: it follows every change of
the directory entry, and passes to the next replacement when the oldest ends. A rename of the old file can leave the count above
the quota, by bytes that were already stored; no block is added and no longer file is published until it is below again. (The first attempt
took a counted staged file for paid, so that its publication was no growth. An existing test caught that.)

## Feature level 2

The state machine must behave as in 0.2.0, so only the leader and the client can add checks.

| Defect | Chosen | Rejected |
|---|---|---|
| A killed uploader's temporary file stays | The client renames the file before it closes it, and the leader deletes a file with such a name when its lease expires | Refusing `put` until finalization: users would stay on 0.2.0's gateway, which makes a replaced 0600 file world-readable. A name derived from the path: a paused uploader would publish its successor's incomplete file. |
| Two renames in flight move a protected directory below a policy, or a file is backdated | The leader runs the check of `rm -r` for all such calls of ordinary users while any policy exists | Suspending expiry: the moved files would expire after finalization |
| Parallel writers exceed a quota | Unchanged: the quota keeps 0.2.0's definition until finalization | Reserving in the leader, which needs a second, serialized allocation path, and stops running logs before the operator has raised the quotas. Refusing a second writer stops them too. |

The first version of `put` registered its signal handler after the creation; the test that interrupts it found the gap.
