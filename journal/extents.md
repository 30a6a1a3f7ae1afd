# Extents, truncate and concat

**Problem.** A pipeline rebuild copies the open block, so logs need small blocks, but a file had one block
size. Flink needs `truncate` and DistCp needs `concat`. The options were compared by counting work; only the
chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Truncating inside a block | The extent is a prefix of the unchanged block. One command, no storage node. At most one partly used block per truncate. | HDFS's replica truncation under a new stamp, which makes sealed blocks mutable and needs a recovery protocol. Copying the prefix: up to 384 MiB of writes. |
| Version 1 rows | `ExtentRecord` has the wire format of the old block ID row, and length 0 means the whole block. No row is rewritten. | Rewriting up to 100 million rows at the upgrade. |
| Very large edits | One command, limited to 16,384 blocks (2 TiB of default blocks). | Background steps, during which an append would collide with rows that are keyed by end offset. |
| A reader across truncate and append | Lookups carry a truncation count, and a mismatch fails the reader. | Comparing block IDs, which misses blocks that the reader has not located yet. The cost of the chosen rule is that a reader of the surviving prefix can fail too. |

## Wrong first guesses

- A listing reused lengths by file ID when it had to list again. A length from before a truncate could then be
  reported for the reopened file. The key now includes the truncation count.
- The lookup skipped the first block for offsets beyond the block size. After a concat onto an empty file with a
  smaller block size, the first extent is longer than that.
- Changing the mode of implicit parents looked like a one-line fix. A member that replays a version 1 entry would
  then have stored another mode than a member that applied it before the upgrade, so the rule is a flag in the command.
