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
   Unless the move was planned, it also queues *B* for repair.
4. Flushes return. The leader seals the replicas of *B*, which truncates them to *A*. The writer never does.

With *A* = 0, for a block that is not the first open one, or below feature level 3, the same request yields a rebuild of the same block,
which the writer recognizes by the block ID.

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

They take any short sealed block for a lease recovery. One that has read no more than *A* continues. One that has read beyond *A* fails with `STALE_STAMP`; none gets a wrong
byte or misses a flushed one. Followers are served only lengths that the head has acked, so that needs an ack that was lost with the head or arrived after the writer gave up.

A first idea hid the short block from them with an extra entry in the location page. It is unsafe: their `RangeCall` keeps its block offset when it locates again, and would have read *N* at the offsets of *B*.
