# Metadata layout

**Problem.** Fifty million files must not grow the heap, every command must do bounded work, and
one event loop applies all entries, so each store access is on the critical path. The choices below
come from counting store accesses; the alternatives were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where an inode lives | In its directory entry: one get per component, one scan per listing. Access by file ID costs two gets. | Keyed by ID: two gets per component and 1,000 gets per page. |
| Finding the block at an offset | Rows keyed by end offset: one forward seek. The first block is in the inode, so small files need no iterator. A second table maps block indexes for `fsck`. | A block list in the inode, which every seal rewrites. Dividing by the block size, which fails because appends leave short blocks. |
| Queues | Stored head and tail positions, so a read starts after the tombstones. | Keys by replica ID, where each poll passes all earlier deletes. |
| Repair index | Keyed by priority and block ID, because blocks leave it in any order. Row counts and in-memory bounds skip leading and trailing tombstones. Those between two live rows remain until compaction. | A FIFO queue with lazy removal, which cannot report the backlog. |
| Atomic failure | Validate, then write; a write counter turns a violation into a crash. | An undo log, which would also have to cover the in-memory indexes. |
| Writers below a deleted directory | An in-memory tree of open files and their ancestors, rebuilt at start. | Testing every open file on each delete. Waiting for reclamation to reach the file, which leaves the writer active meanwhile. |
| Retry cache age | The sum of the leaders' monotonic intervals. | Wall-clock time: one forward jump would empty the cache and let retries apply twice. |

## Wrong first guesses

- A recursive delete first checked only the top directory, because a log entry cannot visit a
  subtree. That let a user delete another user's private directory inside a shared one. The leader now
  walks the subtree in pages before it proposes the delete, for restricted callers only.
- Running reconciliation again for a repeated registration looks idempotent and is not. The node may
  have served since, so its old report lies below the committed length and would invalidate a good
  replica. A repeated boot ID now only reads.
- Refusing a request in the front end, for placement or permissions, is wrong for a retry whose first
  attempt succeeded. Such refusals travel through the log, behind the retry cache.
- `UpdateBlocks` added copy targets before it counted replicas, so a block that had recovered by
  itself consumed replica IDs that were never recorded. The property test found it: every issued ID
  must be deleted exactly once.

## Duplicates older than the retry cache

A paused member could relay a request after its result had expired, and the request ran again. A wall-clock time in the call would make a
client with a wrong clock unusable, and keeping every client's watermark would grow without bound. A call therefore carries a past value of the
cache's own clock, which the client learns with the member list. The refusal is stored like any result. So a client whose value was merely
outdated knows that the call never ran, and repeats it under a new ID, unless its own wall clock shows that it was suspended.
