# Journal recycling and write-back

## Problem

A node takes 100,000 appends of 300 B per second over 500 replicas. Twelve nodes on one disk write
360 MB/s to journals and the same again to replica files, of about 1.3 GB/s. Journal space must be
recycled without bursts of file syncs.

## Options

Only the last one was built.

1. Recycle a segment once all its replica files are synced. Every replica appears in every segment, so
   all 500 syncs fall due together. An idle replica needs a sync for a few bytes, and its partial page is
   rewritten later. A full data disk stops the journal, and with it the deletions that would free space.
2. Put every buffered byte into each checkpoint. That is a third write of up to the whole buffer.
3. Start replay two checkpoints back, copy only older buffered bytes into the checkpoint, and write back
   round-robin in proportion to journal progress. Option 2 remains as the fallback for a full journal,
   and at start, where it makes resizing the journal and invalidating old batches trivial.

The journal is one circular file, zeroed at the first start. Zeroing segments on demand would add a third
360 MB/s during the first pass. Twelve stores with 256 MiB each opened together in 2.8 s; one took 0.7 s.

## Measurements

Twelve stores in one JVM without networking, on one virtual disk (ext4 without its own journal), with
real syncs. Open-loop load of 1.2 million appends/s in total, from due time to the durability callback.
These are single runs of 7 to 9 s with a throwaway driver that did not read the data back. Ranges are
over 1 s intervals from the fourth second on. The first two seconds had a p99 of 260 to 620 ms in every
run, presumably from JIT compilation and first use of memory.

| Journal | Write-back round | Journal syncs/s | p50 | p99 |
|---|---|---|---|---|
| 128 MiB | 64 MiB | 3,200–4,900 | 4.4–6.7 ms | 10–21 ms |
| 128 MiB | 128 MiB | 2,400–3,100 | 7.7–9.1 ms | 58–68 ms |
| 256 MiB, checkpoint synced in steps (default) | 128 MiB | 6,700–9,100 | 2.3–3.1 ms | 4.9–9.7 ms |

The last run ended before the journal wrapped, and its third second had a p99 of 16 ms.

The second row was a wrong guess: half the file syncs should have helped. But bytes then outlive the
replay window and go into checkpoints, each synced as one burst. So a round stays at half the journal, and
a checkpoint is synced every 256 KiB. By itself, on one store with deliberately oversized checkpoints,
that step lowered p99 from 12–13 ms to 5–7 ms.

The disk is the limit: a journal write takes 0.4 ms with one store and 1.0–1.3 ms with twelve. A larger
journal and buffer are the next thing to try.

## A bit flip in the last batch

It cannot be told from a torn write, so the sequence number must drop and the rollback check must see the
drop. A plain batch counter fails here: a restarted node writes finalization and damage records before it
registers, which would restore the number. Batches are therefore ordered by position, and the sequence
number is a separate field that is frozen until registration.

## Planted bugs

The three model tests pass 1,200 seeds each, with six restarts per seed. With their default 100 seeds:

| Removed | First failing seed |
|---|---|
| Replica file sync | 0 |
| Directory sync after a replica file's creation or rename | 2 |
| Directory sync after the checkpoint's rename | 0 |
| Buffered bytes in the checkpoint | 0 |
| The checkpoint's wait for earlier batches | 1 |
| The search for batches after an invalid one | 26 |
| Directory sync at start | none |

The last bug needs a kill between rename and directory sync, and a power loss before the next directory
sync, which registration always performed first. A directed test now finds it at seed 9.
