# Standbys on a saturated disk

## Problem

With 2,000 writers, two streams, a kill and a freeze on 12 nodes and one disk, 2193d290 made 24,000 to 37,000 flushes/s, and 0.4.0 made 80,000 to 132,000.

```sh
journal/programs/profile-logs DISTRIBUTION DIRECTORY --writers 2000 --warmup 15s --duration 18s --stream-writers 2 --fault kill@2s --fault freeze@10s
```

## Where the time goes

The disk of that 32-core virtual machine has two states. It usually slowed down after a run had written about 9 GB, and stayed slow for 3 to over 15 s. It also did so for 0.4.0 and without standbys.
The mechanism is outside the guest, but [the rate of writes triggers it](#standbys-cause-the-slow-phase). Each row has intervals of 3 s from **one run** of 9a6d3f5d, which either assigned standbys or did not.

| Disk, standbys | Device; journals; standbys, MB/s | Journal write, ms | 1,000 flushes/s | Cores: nodes' loops; compilers; driver; idle |
|---|---|---|---|---|
| Fast, none, no streams | 424; 390; 0 | 1.2 | 199 to 222 | 8.4; 0.5; 13.7; 5.5 |
| Fast, ready, no streams | 545; 505; 119 | 1.2 | 195 to 198 | 8.3; 1.5; 12.8; 6 |
| Slow, none | 482; 351; 0 | 7.6 | 52 | 4.9; 2.5; 6.2; 15 |
| Slow, with standbys | 400 to 448; 329 to 455; 5 to 69 | 7.8 to 16.2 | 19 to 38 | 4.8; 1.3 to 5.3; 6; 12 to 17 |

So flushes wait for cores on the fast disk, and for the disk on the slow one. Twelve group commits in one FIFO device take `12 × overhead / (1 − utilization)`.
The logs need 380 of the slow disk's 440 MB/s. Standbys need another 120, so they took all of the slack, until flushes waited 50 ms and the nodes reported overload. After a stall, the backlog then never drained.

## Roofline of a failure

A node has 500 of the 2,000 chains. If their standbys lack X bytes, the last chain resumes after X divided by the disk's bandwidth. A blocked writer's next flush carries its whole backlog,
and at 87% utilization takes about as long again. So the highest latency is about twice the copy's time, plus the detection and two log entries.

| Standbys | X, MB | Fast disk of 1,100 MB/s, s | Slow disk, s |
|---|---|---|---|
| Ready | 15 | 0.03 | 0.07 |
| Behind by 5 s | 150 | 0.2 | 0.7 |
| Missing, for logs of 25 s | 750 | 0.9 | 3.4 |

A kill costs 667 standbys, or 700 MB. The slow disk's slack needs 12 s for them, so it cannot meet a second failure within 0.5 s, whatever the design, while a third copy precedes each flush.

## Options

| Option | Result |
|---|---|
| Standbys only in memory | Rejected by calculation. A promotion would write the whole block, which is the last row above. |
| Yield at overload | The earlier rule. It acts at a delay of 50 ms, when the slack is gone. |
| **A byte rate per shard that follows the journal's queuing delay** | Chosen: `StandbyPacer`. It falls by 40% per 50 ms while writes take 3 ms, and twice the baseline, longer than the baseline. On the slow disk standbys then wrote 0 to 6 MB/s. |
| The share of `BackgroundThrottle` | Not built. Its baseline follows a slow phase, and its target would stop standbys beside any stream. |
| No least rate | Not built. A light node on a disk with much jitter would lose its standbys for no gain. 512 KiB/s covers 15 chains. |
| **A yielding standby stays ready up to 1 MiB of lag** | Chosen. Before, 1,672 of 2,000 were unready 6 s into a slow phase, although each lacked at most 360 KB. |
| **Backlogs up to 4 MiB go to the journal, under that rate** | Chosen, not timed by itself. A file costs a creation and two syncs. A standby with evicted bytes had logged its steps without any pacing. |
| **Two copies per node, or a sixteenth of its standbys** | Chosen. The first 2,000 standbys were ready after 3 to 12 s instead of 9 to over 15. |
| Journal batches of 2 MiB instead of 512 KiB, and recovery copies up to 8 MiB in the journal | No gain in three alternating runs: the slow disk wrote 363 to 474 MB/s against 384 to 458. The leader's commits waited behind the batches, for 131 to 167 ms against 43 to 72. |
| **A short backlog comes from the head** | Chosen, not timed. After two failures, new standbys had read up to 185 MB/s from the journals of former standbys, which cache nothing. |
| `O_DIRECT` for the sources of long copies | Reverted after one pair of light runs. The guess was that read-ahead delays flushes, but those sources were in the page cache. |
| At least 12 KiB of credit per backlogged client | No gain in one scaled run: 1.33 against 1.29 s after a kill, and 6.0 against 5.7 s after a freeze. |

The scaled runs had 500 writers of 60 KB/s on 7 nodes and 4 cores, with `DEVICE_RATES=0:250,12:108`, which emulates the two states.
The last option came from a wrong guess: that the highest latency was twice the longest chain change because heads starved each other. It is the second flush described above.

## Logs that wait for credit did not notice a freeze

On the slow disk, a tenth of the writers of a frozen node needed over 2 s to detect it. The head's admitted streams kept their shares for 400 ms after their chain turned silent, and waiting streams learned of the silence only with their credit.
A waiting writer also pinged its head only every 2 s. In `OverloadScenarioTest.logsThatWaitForCreditDetectAFrozenMember`, in virtual time:

| Change | The last of 100 writers asks the leader after, s |
|---|---|
| Before | 2.7 |
| A ping when the wait exceeds 5/4 of the previous one | 2.3 |
| Also, a silent chain gives up its share, and waiting streams are told | 0.5 |

The test then failed with another random sequence, because the timer of an earlier wait delayed the ping. With that fixed, ten seeds took at most 0.6 s.
On the real disk, the 90th percentile of the detection was then 74 to 274 ms in six runs. A fixed ping interval of 250 ms was rejected by calculation: it costs 13% of the goodput of an overloaded core.

## Result

The pacer's gain, in three alternating scaled runs without faults on a busy host. The **emulated** disk gave 108 MB/s to logs that need 93. The later build also has other changes.

| Build | Journal write, ms | Standbys, MB/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 9a6d3f5d | 29, 23, 21 | 12, 9, 8 | 138, 111, 105 | 2,736, 803, 885 |
| 0d09849e | 7.6, 7.3, 7.9 | 2, 2, 3 | 35, 35, 31 | 175, 594, 114 |
| The same without standbys | 5.7, 5.8, 5.9 | 0 | 20, 28, 20 | 128, 90, 127 |

So the least rate still costs more than 5% there. It is 3.5 MB/s of a slack of 15, against 6 of 60 at full size.

**At full size the regression remains.** 0d09849e made 34,000, 15,000 and 69,000 flushes/s, and 0.4.0 made 49,000, 85,000 and 72,000 ([figures](release-figures-0.5.0.md#failures)).
Standbys wrote under 3 MB/s while the disk was slow, but it then gave only 360 to 413 MB/s, so the backlog grew without them. It was slow for 12, 15 and 9 s of the 18, against 6, 6 and 9 s for 0.4.0.
Three earlier runs with the pacer, on another machine and without 0.4.0, made 74,000, 88,000 and 56,000.

A failure that met the fast disk and mostly ready standbys cost 0.4 to 0.9 s. The median chain change then took 200 to 440 ms, of which the leader's two calls took about half. A profile of the leader was flat.

### Standbys cause the slow phase

Three alternating runs of 0e87678b's code with `--writers 2000 --warmup 18s --duration 15s`, no streams and no faults. A trial switch disabled standbys. The first pair had up to 3 cores of steal time.

| | Device at first, MB/s | Slow phase | 1,000 flushes/s | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Without standbys | 390 to 430 | None, in over 13 GB | 173, 200, 222 | 18, 15, 13 | 63, 65, 56 |
| With | 510 to 650 | In each run, from 17 s, for 7 to 12 s | 84, 142, 146 | 37, 22, 22 | 391, 78, 84 |

**That the slow phases come at random was a wrong guess.** This disk seems to sustain about 430 MB/s, and to penalize a longer excess, whether standbys or streams cause it.
The queuing delay shows that limit 17 s late. The pacer then yields, but catches up at 400 to 560 MB/s as soon as the disk is fast again. Standbys therefore cost 29 to 52% of the flush rate, against a target of 5%.

Open:

- A pacer that remembers, for minutes, the rate that led to a congestion would pay for only the first one. Its standbys would then lag, and failures would cost what they cost in 0.4.0. It was not built.
- The blocked writers' second flush doubles a stall. Serving the oldest bytes first would save about a quarter by calculation, but heads do not know the age of a backlog.
- Standbys follow the rings, so after a kill the busiest node had 588 to 669 streams, against a mean of 545.
- The nodes' compilers take 6 to 9 cores for the first 15 s, and 3 to 7 after the first failure.
