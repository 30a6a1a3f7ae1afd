# Chain changes on separate machines

These runs compare the continuation in a new block and the earlier failure detection with a00744f and BookKeeper 4.18.2.
**Stalls after a fault are shorter, but writers now replace healthy nodes, and the undisturbed tail is no better.**

## Method

48 storage machines with 2 virtual cores in 6 racks, and 3 metadata and 4 driver machines with 4 (AMD EPYC, 4 GiB per core, Java 17).
Traffic passes through user-space tunnels on the machines' own cores, with a least round trip of up to 3 ms, and processor speeds differ by up
to a factor of 2. ChainFS had TLS, default settings and the heap options of each version's systemd units. BookKeeper had no TLS,
one client per writer, and `--peer-set journalFlushWhenQueueEmpty=true`. Every driver ran with
`-Xms2g -Xmx2g -XX:+UseG1GC -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`.

Each run had a newly formatted cluster, whose servers all started 26 s (BookKeeper: 34 s) before the load. Each of the four drivers ran:

```sh
chainfs bench wal --uri URI --writers 60 --start-at T1 --warmup 5s --duration 60s --roll-interval 30s --histogram H
chainfs bench wal --uri URI --writers 60 --start-at T2 --warmup 6s --duration 24s --roll-interval 0s --prefill staggered --timeline F
```

That is 15 chains per node. The first command also had `--explain-above 30ms` on 409d1bc and 4cad340. BookKeeper ran under `bench peer` and
`bench compare --systems bookkeeper-own-clients`, without prefill. In the second command, nodes received SIGKILL at 3 and 15 s, and, except
for BookKeeper, SIGSTOP at 9 and 20 s. Percentiles are those of the merged histograms.

Limits: the window is 60 s instead of 120 s, blocks are filled up to 8 MiB and not 128 MiB, and only a00744f has three runs. The runs are
numbered in order; run 9 replaced BookKeeper's third, so that 4cad340 has two. A start of 150 storage machines was refused for lack of machines, so that size was not measured.

## Without faults

Latencies are in ms. Steal time is the mean over the storage machines.

| Run | Version | Flushes/s | p50 | p99 | p99.9 | Worst writer's p99 | Maximum | False suspicions | Planned moves | Steal |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 409d1bc | 28,100 | 12.7 | 39 | 75 | 71 | 332 | **240** | 0 | 2.5% |
| 4 | 409d1bc | 30,000 | 11.9 | 30 | 42 | 39 | 82 | **135** | 0 | 2.6% |
| 7 | 4cad340 | 28,900 | 12.4 | 36 | 74 | 53 | 360 | **181** | 27 | 3.2% |
| 9 | 4cad340 | 26,800 | 13.4 | 35 | 47 | 45 | 151 | **39** | 11 | 3.8% |
| 2 | a00744f | 30,500 | 11.7 | 32 | 56 | 49 | 285 | 0 | 60 | 3.1% |
| 5 | a00744f | 30,000 | 12.0 | 28 | 46 | 52 | 211 | 0 | 16 | 2.7% |
| 8 | a00744f | 30,700 | 11.7 | 31 | 51 | 49 | 207 | 0 | 32 | 3.3% |
| 3 | BookKeeper | 19,500 | 18.7 | 51 | 73 | 68 | 134 | | | 2.3% |
| 6 | BookKeeper | 19,400 | 18.6 | 47 | 69 | 56 | 178 | | | 1.7% |

All runs took the offered 48,000 records/s. **No run reaches half of BookKeeper's p99.9 or worst writer's p99.**

Every false suspicion is a completed chain change with the cause "no answer to a ping". By the leader's log:

| Run | While the files are created | Under load | Added blocks | Unused replacements |
|---|---|---|---|---|
| 1 | 106 | 134, of which 80 within 3 s | 134 | 667 |
| 4 | 135 | 0 | 0 | 26 |
| 7 | 0 | 181, all in the first 36 s | 208 | 533 |
| 9 | 0 | 39, all in the first 16 s | 50 | 26 |

4cad340 includes 0756b19, which suspects the members of a first pipeline late. That removed the changes during creation, but not those under load.

The time in flushes above 30 ms divides as follows, in percent:

| Run | Flushes | Node pause | Disk | Chain change | Client pause | Other, including the network |
|---|---|---|---|---|---|---|
| 1 | 5,098 | 27 | 17 | 5 | 3 | 48 |
| 4 | 1,268 | 46 | 22 | 0 | 1 | 31 |
| 7 | 3,027 | 23 | 20 | 14 | 2 | 42 |
| 9 | 1,442 | 26 | 35 | 4 | 2 | 33 |

Wrong guess: that garbage collection caused the burst in run 1, 45 to 47 s after the servers' start. In run 4, which logged it, every node
collected only at 30, 60, 90 and 120 s, with no false suspicion, and the longest safepoint took 21 ms. Because the nodes started together,
the collection at 120 s coincides with the first kill.

## Kills and freezes

The highest latency in ms from a fault until 2 s after it.

| Run | Version | Kills | Freezes | Chain changes | Added blocks | False suspicions before the measurement |
|---|---|---|---|---|---|---|
| 1 | 409d1bc | 222, 307 | 114, 125 | 129 | 56 | 53 |
| 4 | 409d1bc | 172, 130 | 301, 274 | 113 | 56 | 33 |
| 7 | 4cad340 | 121, 129 | 97, 120 | 126 | 69 | 39 |
| 9 | 4cad340 | 144, 307 | 133, 110 | 119 | 66 | 44 |
| 2 | a00744f | 307, 289 | 549, 469 | 70 | 0 | 0 |
| 5 | a00744f | 688, 334 | 442, 485 | 74 | 0 | 0 |
| 8 | a00744f | 330, 257 | 377, 594 | 42 | 0 | 0 |
| 3 | BookKeeper | 408, 140 | | | | |
| 6 | BookKeeper | 389, 158 | | | | |

No writer saw an error, and every byte that was read back verified. One driver of run 8 was stopped during its verification to start the
next run, so that row covers 180 writers. **No kill meets the target of 100 ms.** Six of eight freezes meet that of 150 ms, including all four on 4cad340.
The counts include the prefill, in which nearly all of the false suspicions occurred.

| Phases in ms | Detection | Stamp | Open or copy | Commit |
|---|---|---|---|---|
| Run 7, range of the drivers' medians | 42–61 | 11–18 | 14–34 | 9–12 |
| Run 2, the same | 45–135 | 14–15 | 145–167 | 8–10 |
| Slowest change of run 1 | 1,208 | 21 | 693 | 9 |
| Run 4 | 1,010 | 42 | 577 | 16 |
| Run 7 | 897 | 19 | 832 | 9 |
| Run 9 | 909 | 19 | 838 | 7 |
| Run 5 | 43 | 17 | 591 | 11 |

The slowest changes of runs 1, 4, 7 and 9 blamed healthy nodes and preceded the measurement. The reports do not give the phases of the slowest
change after a fault.

- In run 1, most writers detected a kill by an unanswered ping, not by a reset. A second group of changes, for closed connections, followed
  320 to 450 ms after the kill.
- In run 4, the first changes after each freeze stalled for about 110 ms. The 301 and 274 ms came 1.3 and 1.9 s later, each with one further
  change that blamed the frozen node. Such single changes continued for 8 s, also after the leader had marked the node unreachable.
  Untested guess: these writers enter a next block whose pipeline was allocated before the fault. Runs 7 and 9 had such changes too, without a long stall.
- The 307 ms of runs 1 and 9 each affected only one of the four drivers. Their cause is unknown.

## A defect in the comparison

`bench compare` could not run log writers on BookKeeper, because the explanation of slow flushes links against classes that the peer's driver
lacked. aa1e581 adds them, and the BookKeeper runs include that change. No test covers it.
