# A snapshot retained blocks that it never contained

- **Found by** a model tester: a file that was moved into the tree after the snapshot, and then deleted, stayed on the disks.
- **Cause.** A snapshot kept every block of its tree that was older than itself.
- **Fix.** From level 6, a link has an *arrival epoch*: no snapshot up to that ID contains a block of the inode. A move from outside, a publication and a multipart completion set it. The entries below a directory inherit it, so a move still writes one row.
- **Safety.** An epoch that is too high would free a snapshot's data, as for a saved file that moves into an arrived directory. So `Namespace.addEntry` gives every link 0 while any snapshot exists, and only those commands raise it. A move within the tree keeps its epoch, and a `concat` takes the lowest.
- **Rejected.** Looking the file up in the snapshot when a block is freed. After a `concat`, or a stay in the trash, the newest snapshot's answer says nothing about the block or about older snapshots.
- **Tests.** `SnapshotRetentionTest` was an expected failure. `SnapshotPropertyTest` reads every snapshot after random moves.
- **Cost.** Two or more bytes for each link that is written while a snapshot exists, and one walk over the ancestors for each rename then.
- **Limit.** The epoch belongs to a file, so older blocks that a `concat` or an atomic append joins with a saved file are retained with it.
