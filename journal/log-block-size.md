# Small blocks for logs

## Problem

A recovery copies the open block, so 128 MiB blocks stalled logs for 1.9 s ([large-block-recovery.md](large-block-recovery.md)).

## Options

| Option | Assessment |
|---|---|
| Request a capacity with each allocation | `create` allocates the first block before anything is known. Either every bulk file starts with 8 MiB, or every log with 128 MiB. A log that starts with a bulk write keeps its large block. Not built. |
| Lower the capacity in the first commit | Solves the first block only. Not built. |
| Lower the last block's capacity when allocating the next (chosen) | Covers every case with no further log entry |

Once that request may have been applied, the writer cannot use the rest of the block. So it first makes a linearizable read. Without a
quorum it continues to the file's block size, and small blocks do not shorten the metadata outage that a log survives. A lease renewal
was the first choice for this check, but the leader answers it without a quorum.

## Cost

Calculated: 128 block records per GiB of log instead of 8. The main job's 120 MB/s add 14 blocks/s instead of 0.9, each with three log
entries and one read. A day of its logs, 10 TB, is 1.2 million blocks instead of 77,000.

## Wrong guesses

A block cannot be shortened once its successor is set up. Bulk streams did that 16 MiB ahead, so an eighth of prefilled logs kept a
block of over 112 MiB, and a freeze still stalled for 417 to 1,097 ms. Limiting the lookahead to flushed streams and 4 MiB was not enough,
because the flush that ends a bulk write counted: `--prefill full` stalled for 1,180 ms. The lookahead now grows only with the bytes after
the first flush, and a run with 16 full blocks rebuilt none of them.

A stream that is flushed during its bulk phase, and turns into a log within the last 4 MiB of a block, still fills that block.
