# The metadata of 10 PB

## First measurements

Three members on 8-core VMs, 400 simulated nodes, 64 callers, operations per second.

| Blocks | Stat | Locate | Create and close |
|---|---|---|---|
| 20,000 | 13,715–16,409 | 9,740–11,325 | 1,950–2,310 |
| 1 million | 8,387–9,048 | 5,818–6,239 | 1,753–1,855 |
| 10 million | 8,273–10,398 | 5,564–6,121 | 1,957–2,161 |
| 100 million | 6,517–7,366 | 3,524–3,873 | 1,931 |

A real node with 753,857 replicas was ready 6.2, 6.2 and 6.7 s after a start with a cold page cache.

At 100 million blocks, mutations resumed 1,137, 1,000 and 918 ms after a kill of the leader, and 1,959,
1,026 and 1,251 ms after a freeze. Listing a million entries took 8.0 s.

With the default `repair.copies.per.node`, instant copies of a dead node's replicas completed at 2,350/s.
All 749,936 took 350 s. With 64 copies per node, 750,372 were queued in 95 s and copied in 116 s.

Three cold restarts during a recursive delete took 7.7, 5.5 and 6.0 s. A snapshot of 14.7 GB took 492 s.
