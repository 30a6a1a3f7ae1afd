# Continuing a log in its next block

## Problem

A rebuild of the same block copies its prefix before the next flush returns. That stalled writers for 286 to 704 ms on
180 machines, although logs already ended their blocks at 8 MiB for this reason, at 16 times the block records.
[large-block-recovery.md](large-block-recovery.md) measured 0.4 s against 6 to 9 s for continuing in a new block.

## The step

The writer's first open block *B* covers the file range [0, *C*), in offsets relative to *B*. Its committed pipeline has
stamp *s*, and the writer has counted acks up to *A* > 0. The step **splits** the range: *B* keeps [0, *A*), and a new
block *N*, the *continuation*, gets exactly [*A*, *C*).

1. `AllocatePipeline` with `may_continue` records *N* with a pending pipeline of three new replicas, on the survivors plus a
   new machine. *N* is kept last in the file's open blocks, with capacity 0 and no committed stamp, so readers do not see
   it, and lease recovery, close and delete drop it like any uncommitted block. Any other allocation for *B*, and the seal of
   *B*, remove it. Every attempt therefore has a new block ID, and the bytes of one ID have one file offset.
2. The writer ends the old stream, and counts none of its later acks. That fixes *A*, and *S*, the most that it ever sent to *B*.
   It sends the bytes from *A* to *N*, and waits until all three members have acked *L* ≥ *S* − *A* of them.
3. One `Commit` entry, conditional on the lease epoch and on the pending stamp of *N*, seals *B* at *A*, records the new stamp in it, marks it
   as continued, gives *N* the capacity *C* − *A*, the length *L* and its committed pipeline, and moves *N* before the other open blocks.
   Unless the move was planned, it also marks the replicas of the members that left as suspected, which queues *B* for repair.
4. Flushes return. The leader seals the replicas of *B*, which truncates them to *A*. The writer never does.

With *A* = 0, for a block that is not the first open one, or for one that is not *continuable* (see the readers of 0.2.0), the same request yields a
rebuild of the same block. The response names the block that it continues or rebuilds, and the writer stops if that is not its own, as after a restore.
The ID of *N* is chosen to fall on the shards of *B*, whose [standby links](standby-links.md) exist. A planned move opens *N* beside the old chain
and waits for *A* = *S*.

## Why the promises hold

- **P1, P5.** Bytes below *A* were synced by all three members of a committed pipeline of *B*. Bytes from *A* are counted only after three
  members of *N* have synced them and the entry has committed. Before the entry, lease recovery finds *B* unchanged, with at least *A* on
  every member. After it, it finds *B* sealed and *N* committed. The members of *B* stay valid, the lost one too: each has [0, *A*) under stamp *s* or later.
  So *s* remains the least stamp that an open replica of *B* needs. Requiring the new stamp would invalidate all three after a power loss between steps 3 and 4.
- **P2.** A flush that returned before a reader's metadata read is at most *A* if that read precedes the entry, and is found in *N* otherwise.
- **Monotonic length.** Members of *B* may report up to *S*, also after the entry. *A* + *L* ≥ *S*, and *L* is a lower bound for every reader and for lease recovery.
  A reader with old locations that gets a *sealed* answer below the capacity locates the blocks again.
- **Bytes.** Both blocks hold the same writer's bytes for [*A*, *S*), so reading them from either is right. A read that fails on *B* locates again, recomputes its block offset and ends
  at the end of the block that it finds. A reader treats a short sealed block as a loss of unflushed bytes only if it is not marked as continued.
- **Later open blocks** keep their file offsets and their bytes, because *A* + (*C* − *A*) = *C*. Their block indexes rise by one. The writer's calls keep the indexes that it started
  with, and the file counts its continuations, so a call that crosses the entry still names the same range.
- **P3.** Lease recovery changes the epoch and drops a pending *N* in one entry, which refuses step 3. After step 3 the writer counts only acks of *N*, which recovery fences.
- **P4.** A failed attempt's block was never visible.
- **P6.** A replica below *s* is refused as before. A member that returns late is sealed at *A* by the leader, or deleted as an excess replica. It can decide no length: that of *B* is in metadata.
- **P7.** The entry is one command in the retry cache. A writer whose commit has an unknown outcome retries it and takes no other step on that block.

## The window with two copies

If a member is lost, [0, *A*) has two reachable copies until the repair ends. The mark in the record makes the leader, or its successor, copy the block ahead of other repairs
and without `repair.delay`, as soon as a probe of a member has failed or is 250 ms late. If all members answer, the mark is cleared and nothing is copied.

## Readers of 0.2.0

They take any short sealed block for a lease recovery, and fail if they have read beyond *A*. Three options:

1. Hide the short block with an extra entry in the location page. Unsafe, and never built: their `RangeCall` keeps its block offset when it
   locates again, and would have read *N* at the offsets of *B*.
2. Document an upgrade step, on the guess that a follower rarely passes *A* once it gets only lengths that the head has acked. The guess was wrong.
   In two runs of `audit-rolling-upgrade`, 1 of 4 and then 3 of 4 old followers failed within a minute of freezes and kills.
3. **Chosen.** A block is continuable only if it was added at level 3. A location request without the new flag first commits an entry that clears the mark, which also refuses a
   pending continuation. It costs one entry per block, and such logs keep the stall of a copy.

## Review

A second model, which had not written the argument, tried to break it against the code. It found no hole in P1, P3, P4 or P5. It found that a writer which
outlives a metadata restore would apply lengths of *N* to *B* (now `RestoredWriterIT`); that the claim about old followers was wrong; and that
repair would have dropped the fresh copy as the excess one while a frozen member still counted. The last moved the mark from the block to the replica.

[early-suspicion.md](early-suspicion.md) has the later detector, and the race between both chains in step 2.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Size of *N* | The rest of the range | A full block. Later open blocks would have to be dropped and their bytes resent, and a quota could refuse the change. |
| When *N* is allocated | At the change | In advance, not built. "Survivors plus a new machine" needs three signed variants per block, renewed with their tokens. It would save the allocation: 7 to 14 ms below. |
| When the copy starts | When a probe fails or is 250 ms late | In the entry itself, not built. Each wrong suspicion would copy 15 half-full blocks, about 1 GB. |
| Detector | Ticks of 10 ms; four times the lesser of two successive round trips | The peak of recent waits, which made a freeze after any stall take 3 s |

## Measurements

60 writers on 12 nodes, one 32-core host and disk, `--block-size 128MiB --prefill staggered`, with a kill, a freeze, a kill and a freeze in 12 s. a00744f ends these
logs' blocks at 8 MiB. Three runs alternated. Highest latency after each fault, in ms:

| Run | Steal, cores | Kills | Freezes | Changes | Added blocks | Without a fault |
|---|---|---|---|---|---|---|
| a00744f | 11.4 | 930, 416 | 1,090, 1,163 | 70 | 0 | 0 |
| 408ffcc | 11.5 | 303, 194 | 153, 140 | 66 | 65 | 0 |
| a00744f | 4.2 | 171, 158 | 199, 565 | 68 | 0 | 0 |
| 408ffcc | 0.1 | 60, 61 | 82, 80 | 66 | 65 | 0 |
| a00744f | 0.0 | 97, 87 | 206, 582 | 71 | 0 | 0 |
| 408ffcc | 0.0 | 57, 59 | 68, 69 | 67 | 67 | 0 |
| 408ffcc with `copy`, one run | 8.1 | 1,589 | 3,146 | 29 | 0 | 0 |

The slowest change of the last run took 46 ms to detect, 7 to allocate, 6 to open and resend, and 9 to commit. The figures include standby links and the new collector; the
continuation was not timed without them. The `copy` run, with the same links, is the nearest comparison. A kill misses 40 ms, and its phases were not printed.

Flushed bytes had two copies for under 100 ms after a kill and 400 ms after a freeze in the simulator, with a block of 20 KB. For real blocks the window was not measured. At the default
`storage.repair.rate` a full block takes 1.6 s. A rebuild has no such window while flushes return. It would add no block records, where a lost machine now adds 15; the
8 MiB blocks added 1.2 million per day. `next-block` is the default for its stall.

## What went wrong

- **Suspects outlived their cause.** After all nodes had paused, every node was a suspect, and the next freeze took three attempts and 320 ms. A commit now clears its members.
- **A healthy head was blamed** for two dead successors. It now takes three failed links since its last working chain.
- **Three overloaded nodes.** Every writer chose the same order of the same members, so one node never was a tail, and goodput fell from over 7.2 to 5.3 MB/s in the simulator. A mere reordering now waits 20 times as long.
- **Disk times are up to 100 ms old** at later members, so a threshold of 60 ms blamed the head whenever all disks slowed. It is 160 ms, and a blocked disk therefore misses the goal of 80 ms.
- **Cold first pipelines.** While 1,500 writers started, 142 to 268 chains changed without a fault. With the long timeout for a block's first pipeline, 3 and 4 did. A new file on a node that has just frozen now waits 600 ms.
- **Abrupt CPU starvation is still mistaken for failures.** Four nodes pinned to one core under 1,500 writers (tmpfs, a shared host, one run each) gave 5 MB/s with about 600 changes, and 13 to 19 MB/s with
  `client.write.ack.timeout=60s`. The leader made 3,425 fallback placements in the first seconds: attempts on an uncommitted pipeline are not rate-limited, and each creates three replicas. The JIT compiler took 41 to 57% of
  the core in both. The next step is for the leader to refuse suspicions while most nodes are suspected.
- A planted bug that dropped *L* from the commit was harmless by itself, because readers also ask the members of *N*. It was removed. Seeds find five other variants in 7 to 178 of 600 runs; three more need scripted races.
- The code did not shrink. The classes of failure handling went from 2,826 to 2,965 lines, because the rebuild stays for bulk streams.
