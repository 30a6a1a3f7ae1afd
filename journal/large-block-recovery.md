# Recovery of nearly full large blocks

## Problem

A rebuild copies the block's prefix before any flush returns. With 15 nearly full 128 MiB blocks that is
2 GB, so on one disk of 1.4 GB/s the stall cannot be below 1.4 s.

## Options

Commit `6929d48` has the alternatives behind `client.write.large.block.design`; `5e943db` removes them.

- **Rebuild** the same block on a new chain.
- **Seal** the block at its acked length and continue in a new one. Repair restores the third copy.
- **Roll**: end a frequently flushed block at 8 MiB, whatever the file's block size.
- **8 MiB blocks**, chosen when the file is created. This needs no code.

```sh
chainfs cluster start -d D --storage-nodes 6 --set repair.delay=0s
chainfs bench wal --directory D --writers 30 --prefill full --block-size 128MiB --warmup 4s --fault kill@1s
```

One run on each of three 8-core virtual machines with one disk and cold JVMs; about 15 chains fail.

| Design | Longest stall | Flushed bytes below three copies | Blocks per GiB of log (calculated) |
|---|---|---|---|
| Rebuild | 9.1, 6.2, 6.8 s | For the stall | 8 |
| Seal | 0.42, 0.37, 0.41 s | 10, 11, 9 s until `fsck` is clean, plus `repair.delay` (600 s by default) | 8, and 1 per failure |
| Roll, just after rolling | 0.40, 0.49, 0.23 s | The open block for the stall | 128 |
| 8 MiB blocks, nearly full | 0.62, 0.82, 0.71 s | The open block for the stall | 128 |

The last row is also the worst case of rolling. In every design the dead node's sealed blocks wait for
repair, so small blocks expose the same 128 MiB almost as long as sealing does.

The first seal and roll runs stalled for 3.8 to 7.4 s, like the rebuild. The writer had already opened
the next block at a fixed offset, so neither design took effect until that block could move.

With the later copy path, a rebuild of 15 such chains took 2.1 s on the 32-core host
([failure-stalls.md](failure-stalls.md)).

## Decision

The rebuild stays, and logs should use 8 MiB blocks, which cut the stall tenfold. Sealing is faster
still, but leaves the newest records on two machines for `repair.delay`, and a follower that has read
beyond the acked length would fail. Rolling matches a smaller block size, except that its flushes wait
for a metadata commit at each block boundary, so an election would stall open pipelines.
