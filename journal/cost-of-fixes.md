# What the fixes of 0.4.0 cost together

5744895 against e45dcf6, in three alternating runs on a virtual machine with 32 vCPUs, 12 storage nodes and real syncs. Every byte was verified, without an error.

    bin/chainfs bench wal --directory D --writers 200 --warmup 8s --duration 8s

| No faults | 0.4.0 | 0.3.0 |
|---|---|---|
| p50, ms | 7.8, 7.4, 7.0 | 8.3, 5.4, 4.4 |
| p99, ms | 18.9, 20.1, 18.9 | 20.1, 21.1, 13.8 |
| Steal time, cores | 7.4, 7.2, 6.7 | 7.8, 5.7, 4.4 |

The median follows the steal time in both releases, so these runs neither show nor exclude a cost.

The same clusters then ran the kill and the freeze with full blocks of [docs/performance.md](../docs/performance.md#failures). Two runs are close to those of b59fcf6
(kill: 1,032, 1,122 and 1,303 ms; freeze: 1,499, 1,819 and 2,023 ms). The third stalled for 2.4 and 6.1 s, with 3.6 cores of steal time. Its cause was not traced,
so the longer timeouts of copies on slow networks are not ruled out.

## The main job beside streams

c4091c4b against e45dcf6, with the same method. Each cluster ran the command above, and then the following one. Every byte was verified, without an error.

    bin/chainfs bench wal --directory D --writers 2000 --warmup 15s --duration 18s --stream-writers 2 --fault kill@2s --fault freeze@10s

| | 0.4.0 | 0.3.0 |
|---|---|---|
| 200 writers: p50, ms | 6.9, 2.1, 1.8 | 3.5, 2.2, 1.9 |
| 200 writers: steal time, cores | 6.7, 0.1, 0.0 | 3.1, 0.3, 0.0 |
| 2,000 writers: longest stall, s | 1.8, 1.8, 7.2 | 8.8, 2.3, 1.8 |
| Highest latency after the kill, s | 1.9, 1.3, 0.8 | 11.2, 0.7, 0.5 |
| Highest latency after the freeze, s | 1.9, 1.8, 10.5 | 10.7, 3.3, 2.2 |

One run of each release had not settled at its end. Neither was traced.

## The last fixes

40be51f6 was measured against e45dcf6 without faults, with a slow node and beside streams; [docs/performance.md](../docs/performance.md#failures) has the figures.
Flushes without faults show no cost. Beside streams, two of three runs stalled for over 5 s, against one of three at c4091c4b. Those stalls were not traced.
