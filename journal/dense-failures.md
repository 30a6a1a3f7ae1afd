# Failures among 2,000 uneven writers

## Problem

A kill or freeze stalled the dense shape for 3 to 22 s, against a target of 1 s. The light shape stalled for up to 758 ms, against 100 ms.

```sh
INTERVAL_SECONDS=5 journal/programs/profile-logs DISTRIBUTION DIRECTORY --writers 2000 --warmup 15s --duration 40s \
    --stream-writers 2 --busy-writers 20 --busy-factor 10 --fault kill@10s --fault freeze@28s
```

The percentiles of each burst of chain changes need [recovery-events.patch](programs/recovery-events.patch) in the driver.

## Where the time goes

3e688dd7, 12 nodes on a 32-core host with one disk. This is the second of two runs, which had no steal time. Times count from the start of the load, so the kill is at 25 s and the freeze at 43 s.

| Until, s | Device, MB/s | Its write, ms | Journal write, ms | Journals; standbys; recovery, MB/s | Cores: loops; compilers; driver; idle | Unready standbys |
|---|---|---|---|---|---|---|
| 5 | 409 | 0.2 | 1.0 | 411; 33; 0 | 3.2; 8.5; 12.3; 3 | 1 |
| 10 | 674 | 0.3 | 1.4 | 610; 175; 0 | 5.6; 8.7; 9.8; 4 | 3 |
| 15 | 651 | 0.3 | 1.4 | 579; 171; 0 | 6.7; 6.5; 9.7; 5 | 6 |
| 20 | 872 | 0.3 | 1.4 | 550; 131; 0 | 6.9; 4.3; 9.6; 6 | 0 |
| 25 | 537 | 1.4 | 5.3 | 423; 26; 1 | 6.4; 1.3; 8.9; 12 | 12 |
| 30 | 441 | 2.9 | 10.0 | 405; 2; 32 | 4.4; 1.6; 6.4; 16 | 688 |
| 35 | 447 | 3.3 | 11.0 | 411; 2; 0 | 5.0; 1.0; 7.0; 15 | 698 |
| 40 | 444 | 3.0 | 9.9 | 410; 3; 2 | 5.9; 0.7; 8.1; 13 | 1,536 |
| 45 | 449 | 3.7 | 10.7 | 287; 3; 99 | 5.3; 1.1; 6.9; 14 | 1,951 |
| 50 | 812 | 1.0 | 3.2 | 603; 65; 91 | 5.0; 1.8; 6.9; 13 | 1,898 |
| 55 | 1,404 | 0.8 | 3.5 | 733; 349; 0 | 5.5; 2.7; 7.5; 9 | 1,094 |

After about 5 to 6 GB above 440 MB/s, the host limits the disk to that rate for about 25 s. The logs' replicas alone are 392 MB/s. The freeze fell into that phase in all four runs on this host, and the kill in two.
10 to 19 cores were idle in it. **The flushes wait for the disk, not for cores or the leader.**

Half, 90% and the last of the chain changes, in ms:

| Run, fault | Changes | Detection | Stamp | Copy | Commit | Whole change | Highest latency of the median; p99; worst writer |
|---|---|---|---|---|---|---|---|
| 1, kill | 500 | 61, 118, 203 | 104, 131, 172 | 75, 108, 172 | 45, 72, 110 | 299, 343, 460 | 96; 700; 1,867 |
| 2, kill | 501 | 76, 92, 123 | 121, 139, 159 | 249, 553, 1,320 | 38, 51, 89 | 487, 818, 1,583 | 268; 2,359; 10,027 |
| 1, freeze | 568 | 196, 253, 1,952 | 83, 359, 571 | 1,107, 1,783, 3,429 | 59, 84, 157 | 1,476, 2,174, 4,457 | 2,670; 5,537; 11,599 |
| 2, freeze | 545 | 56, 78, 815 | 432, 460, 682 | 1,192, 3,110, 4,515 | 70, 127, 345 | 1,747, 3,631, 5,047 | 2,293; 4,980; 5,144 |

Run 1's report attributed 4,391 ms to the kill. Those records were due 0.2 to 2 s before the freeze, and still unflushed at it. The disk of run 2 became fast 4 s after the freeze.

**The limit.** A failure must copy what its standbys lack, X, before their logs resume. The limited disk leaves standbys 3 MB/s of the 131 that they need, so X was 160 MB at the kill and 560 to 950 MB at the freeze.
That takes 0.4 s and 1.3 to 2.2 s of the whole disk, and the slack of at most 48 MB/s then needs 12 to 20 s to remove the backlog. A blocked writer's next flush contains all records that became due meanwhile,
so evenly shared service doubles the latency: **about 0.7 s for the kill and 2.6 to 4.3 s for the freeze.**

**Why the last were last.** A chain change is less than half of the highest latency. The rest is the backlog after it, which was not shared evenly:

1. A head gave each backlogged log the same turn. The 20 busy logs need ten times as much, so they fell behind for as long as any other log had a backlog.
2. The device serves one write of each journal in turn, and a batch had at most 512 KiB. That limits a node to 46 MB/s at 11 ms per write. The few nodes that hold a failed node's standbys need that much without any copy.

## Device bytes per replica byte

Derived from the nodes' counters and the device's, for bytes that members receive.

| | Dense, fast disk, 15 to 20 s | Dense, limited disk, 30 to 40 s | Light, 12 to 21 s |
|---|---|---|---|
| The replicas | 1 | 1 | 1 |
| Padding, headers and the standbys' rounds | 0.23, of which 0.19 is standbys | With the last row: 0.04 | 4.3, nearly all padding |
| Standbys that copy a backlog to a file | 0 | 0 | 3.4 |
| Rewrites | 0 | 0 | 0 |
| Zeros, checkpoints, file system metadata and Raft | 0.04 | | 0.8 |
| All | 1.27 | 1.04 | 9.5 |

Nothing large can be removed from the dense shape: its batches exceed the size up to which segments are zeroed. The light shape's padding is one page per sync, which durability needs.
Its journals were still within their preallocated size. Once they grow, zeros add about as much as the journals write: 61 and 73 MB/s in the two light runs of the [result](#result). Those are kept, because [sparse segments are slower](journal-space.md#growing-the-log), and the disk then has half of its sustained rate left.

## The light shape

One run of 3e688dd7 on a 32-core virtual machine, with 0.5 to 4 cores of steal time and about 20 idle. The kill cost 360 ms and the freeze 688 ms.

| Fault | Changes | Detection | Stamp | Copy | Commit |
|---|---|---|---|---|---|
| Kill | 14 | 11, 15, 16 | 18, 22, 23 | 190, 274, 311 | 16, 20, 27 |
| Freeze | 17 | 8, 17, 20 | 13, 476, 512 | 9, 133, 161 | 8, 11, 11 |

**The only cause was missing standbys.** 42 of 60 were not ready at the kill, because their 3.8 GB were copied at 36 to 80 MB/s on an idle disk. A chain with a ready one changed in about 43 ms.

## Changes

| | Change | Cost |
|---|---|---|
| W | Each packet reports its log's unsent bytes in four spare flag bits. A turn has as many quanta as that backlog is a multiple of the others' mean, up to 16. | Under overload, a log with a large backlog gets up to 16 times the share of a log with a small one. Logs without a backlog wait for no turn, as before. |
| B | From feature level 6, a batch that follows one of over 256 KiB may have 4 MiB. | Up to 12 MiB of spare buffers per shard. A start searches 8 MiB instead of 1 of each unused segment. On a saturated shared disk, journal writes took 20 instead of 12 ms, and a commit 80 to 130 instead of 30 to 55. |

Single runs of 3e688dd7 with trial switches, on a 32-core virtual machine with up to 6 cores of steal time. The disk was **emulated** with `DEVICE_RATES=11:470`, which gave about 420 MB/s.
The options were `--warmup 10s --duration 23s --stream-writers 1 --fault kill@3s --fault freeze@14s`. The kill's figure is from the 10 s after it, and includes whatever backlog the cold start had left.

| Changes | p99, s | Worst writer after the kill, s | After the freeze | Chains of the frozen node | Half, 90% and the last of their changes, s |
|---|---|---|---|---|---|
| None | 15.3 | 20.6 | 11.8 | 586 | 1.4, 3.8, 6.1 |
| W | 9.8 | 8.2 | 12.3 | 576 | 3.0, 4.5, 7.2 |
| W, and P below | 9.5 | 17.7 | 11.7 | 607 | 2.4, 3.0, 5.0 |
| **W, B** | 5.2 | 4.8 | 10.4 | 586 | 1.3, 4.1, 6.6 |
| W, B, and P below | 4.5 | 2.7 | 9.2 | 502 | 1.1, 1.7, 4.2 |

P has almost no effect, so its rows show the noise. B was not run without W.
In virtual time, W alone lowers the busy log's stall in `BusyLogScenarioTest` from at least 3.3 s to 1.7 s, while the worst other log's rises from 1.4 to 1.5 s.

## Result

113459d0 and cf73234b, which adds W and B, alternated on a 32-core host with its real disk and up to 3 cores of steal time. **Each cell is one run, and the disk's slow phases fell at different times in each.**

| Shape | | Highest after the kill | After the freeze | p99 | 1,000 flushes/s | Streams, MB/s |
|---|---|---|---|---|---|---|
| Dense | Before | 19.4 s | 4.2 s | 9.7 s | 52 | 35 |
| | After | 6.3 s | 4.4 s | 2.5 s | 54 | 31 |
| Dense with 40 writers at 5 times the rate, `kill@14s` and `freeze@25s` | Before | 21.6 s | 17.2 s | 16.4 s | 34 | 35 |
| | After | 2.1 s | 3.6 s | 2.2 s | 66 | 33 |
| Light | Before | 45 ms | 81 ms | 5.5 ms | 12 | |
| | After | 51 ms | 46 ms | 6.3 ms | 12 | |

The comparison favors the change in the second pair: the earlier build's disk fell to 300 MB/s for 5 s between the faults, and the records of that stall count for the kill. In the first pair, the earlier build's freeze met a fast disk, and the later one's a limited disk.
The later build's disk fell to 385 MB/s before its kill, which is less than the logs need. A commit on the limited disk took 155 to 192 ms in the median, against 26 to 68.

**The dense target of 1 s is missed.** The freezes of the later build copied 335 and 615 MB at about 440 MB/s, which takes 0.8 and 1.4 s before any backlog. Their 4.4 and 3.6 s are 2.9 and 1.3 times the limit above.
The slowest changes of the later build took 7.6 and 15 s, and of the earlier one 8.8 s. The first two exceed every log's latency in their runs, so they were probably copies of a stream's block. That was not checked.

The light shape owes its gain to the standbys' share of the disk in the earlier build: they copied at 270 to 400 MB/s, and all were ready 20 s after the prefill. W and B have no part in it.

Whether the fixes between 8ce9f3bd and 3e688dd7 cost speed was **not measured**. The stalls of 3e688dd7 lie within the range that 8ce9f3bd had on other hosts.

## What failed, or was not built

| Option | Outcome |
|---|---|
| P: a promotion's copy of up to 4 MiB goes to the journal, so that the standby's logged bytes are not rewritten to a file | Removed, because its test passed without it. A standby evicts its cached bytes, and later appends to such a replica are logged anyway. The last row's frozen node had taken no chain from the killed one, which explains its shorter copies. |
| All recovery copies up to 4 MiB in the journal, alone | 10.8 s after the kill and 5.1 s after the freeze, in one run on the real disk. The guess that rewrites cause the stall was wrong. |
| The same, and no admission at heads | The kill cost 1.1 s, but the disk was fast at that moment. The freeze cost 11.7 s, with a p99 writer of 9.3 s. That led to cause 2. |
| W as one larger window, relative to a mean that includes the log itself | 2.3 s instead of 1.7 in the scenario, because a slow head's budget has too few quanta. |
| Six runs of that version on the real disk | Lost. The host had up to 15 cores of steal time, and a stream that was admitted again with another weight leaked quanta until its head admitted nobody. `changedWeightLeavesNoQuantumInUse` covers that. |
| Serve the oldest flush of all logs first | Not built. By calculation it would lower the limit by a third, but it delays healthy logs by seconds, and a greedy client's flush is always the oldest. |
| End a block early once its standby lags | Not built. It is the only design found that lowers X on a disk without slack, and so the only one that could meet 1 s. It needs about 250 blocks/s, stalls logs in a metadata outage, and leaves the same bytes with two copies until a repair. |
| Remember the disk's sustained rate | Not built. The limit shows only after the allowance is used up, and the slack refills that in minutes. |
