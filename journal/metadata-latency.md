# Latency of small files

Creating a small file takes two Raft commits and one chain write. With 64 threads, 12 storage nodes and new
JVMs, that was 1,489 files/s at a p50 of 41 ms. The machines are those of [bulk-streams.md](bulk-streams.md).

## Where the time goes

At 1,977 files/s on A, after 12 s of load:

| Item | Measured |
|---|---|
| Commit of an entry, with about 15 commands | 7.3 ms, of which `fdatasync` takes about 0.9 ms |
| CPU time per entry | 2.3 ms on the leader's event loop; 0.2 to 0.5 ms on each of nine other threads in its path |
| Disk | 99.6% busy with 55,000 writes/s of 3 KiB, or 9 per replica |
| JIT compilation, 4 to 7 s after the start | Over half of the CPU time of the leader and of a storage node |

A single thread saw 10 ms per commit, twice, which looked like a timer. None was found. One run came after a
deletion of 90,000 replica files, and the other had too few commits for the code to be compiled. A warm commit takes 3.7 to 5 ms
([raft-transport.md](raft-transport.md)), so the first recoveries of a new cluster pay about twice that.

A `stat` is limited by the leader's event loop, which spends 65% of its time sending one response per client and
9% in the query. Read barriers were already batched.

## Attempts

Three alternating runs on B.

| Change | By itself | Decision |
|---|---|---|
| 8 instead of 2 entries in flight | 1,570, 1,786, 1,899 → 2,214, 1,944, 1,982 files/s | Kept for short entries, so that a recovery never waits behind eight long ones |
| Write 16 replica files, then sync them, then rename them | 1,689, 1,913, 1,650 → 1,570, 1,786, 1,899 | Dropped |
| Servers compile a method after 8 instead of 200 calls | 1,381, 2,216, 1,954 → 2,095, 2,223, 1,873. The first commits: 10.3, 9.8, 9.1 → 8.3, 6.6, 8.4 ms | Not used |
| Servers without the optimizing compiler, as a diagnosis | 1,381, 2,216, 1,954 → 2,774, 2,369, 2,572 in seconds 3 to 6 | Not used: servers run for longer than their warm-up |

Not built: an appender on the Raft event loop, which would save 2 of a commit's 13 thread handoffs, and packing small
replicas into shared files, which would remove the disk limit but needs compaction.
