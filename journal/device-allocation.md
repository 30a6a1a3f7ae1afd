# One allocation per device

## Problem

The [throttle](background-throttle.md) erred in both directions. Beside 15 chains per machine, a stream got 8.5 MB/s and repair 4 to 11 MB/s per node, against 35 to 50 on idle machines,
and the scrubber a quarter of its least rate. On a saturated disk, streams kept 44 MB/s while logs waited for seconds.

| Cause | Evidence |
|---|---|
| The margin was a fifth of a journal write, or 0.13 ms of an 8 ms flush. Noise alone took the share to its minimum of 3%. | Measured before: [on 400 machines](main-job-at-scale.md), and the share on 24 |
| Weights multiplied that minimum: repair had 1.5% of the device and the scrubber 0.3%. The source of a repair, and even that of a recovery from a finalized replica, read in the class of clients' large reads. | The code, and `BackgroundStarvationTest` |
| A copy waited while streams kept the write buffer full, and a block with one replica queued behind ordinary repairs on its target. | The code |
| A log counted as busy only above 160 appends per second, and for 100 ms after a write. So a device whose writes took longer throttled nothing. | `FairQueueTest.logStaysBusyWhileItsWritesAreSlow` |
| The baseline rose by 10% per second without a bound. After half a minute, saturation was normal, and the share grew to its maximum. | `FairQueueTest.deviceThatTheLogSaturatesForAMinuteLeavesStreamsTheirFloor` |

## Design

1. Flushes bypass the queue, and the writes and reads of recovery copies are never throttled.
2. Each background class has a floor of the device's time (`WorkClass`): 50% for a block with one replica, 30% for standbys, 15% for scrubbing, 10% for repair and 4% for streams.
   A task reserves one slot of its floor and one of the common share, and takes the earlier. So the floors do not add to a share that covers them.
3. The common share follows a budget for the whole flush. The geometric mean of the flushes at this node's heads may rise to 1.4 times its baseline, and a journal write by a sixth of that baseline.
4. A baseline stays within three times, or 3 ms, of the least recent one, which rises by 0.5% per second.
5. A task waits at most 100 ms for its slot, as it did before the throttle's fourth pass. A stream or repair that starts only because of that bound writes 256 KiB instead of 1 MiB.

| Option | Verdict |
|---|---|
| Floors in bytes, from the device's measured sustained rate | Not built. That rate shows only by exceeding it, 17 s late ([standby-pacing.md](standby-pacing.md#standbys-cause-the-slow-phase)), and on separate machines the limit is not the device. Time needs no estimate: tasks take longer on a saturated device, so a floor then has few bytes. |
| Floors for each process | Not built. Twelve nodes on one disk would have twelve times the floor. |
| The flushes' baseline from the pauses | Not built. A pause of 40 ms stops the disk, but not 16 MiB of credit, and not the other machines. The baseline rises only in seconds whose work stayed within the floors. |
| Standbys' journal writes in this allocation | Not built. They are part of the log's batches, so `StandbyPacer` still limits them. |
| A block with one replica ignores `storage.repair.rate` | Not built. That is the operator's limit for the network. Such a copy takes the rate first. |

## Question for separate machines

On one host a round trip is free, and all nodes share a disk. With 15 chains on each of 24 machines, TLS and defaults: do a stream and repair get half of their idle rates, at a p99 of at most
1.5 times that of the logs alone? How often does a chain change without a fault, and does a kill or freeze every 12 s meet ready standbys? 24 is the least size at which the release showed all three problems.

[separate-machines-24.json](programs/separate-machines-24.json) is the plan for [run-separate-machines](programs/run-separate-machines).

## Results

Storage machines had 2 virtual cores, and the round trip was about 2 ms. Their speeds differ, their traffic passes through user-space tunnels on their own cores, and their disk is a loop device.
Each run had a new cluster. The order was 8ce9f3bd, then 9ec169c7, three times; the latter has every change of this release. Logs had their default blocks, first filled uniformly up to 8 MiB.
Repair copied blocks of 32 MiB, from four killed nodes beside the logs, and from three afterward. No run had an error, and all bytes of the logs and of the stream beside them verified.

| | 8ce9f3bd | 9ec169c7 |
|---|---|---|
| Steal time of the median; the worst storage machine, logs alone, % | 5, 3, 7; 39, 36, 32 | 7, 5, 11; 16, 37, 29 |
| Logs alone, p99, ms: before the stream | 29, 23, 41 | 30, 25, 60 |
| After it; before the repair | 40, 30, 27; 33, 28, 37 | 48, 30, 57; 24, 43, 47 |
| Logs alone before the stream, p99.9, ms; 1,000 flushes/s | 43, 32, 78; 17, 19, 14 | 46, 37, 96; 16, 18, 12 |
| One stream, idle, MB/s | 85, 80, 94 | 107, 109, 98 |
| **Beside the logs** | 13, 13, 14 | **27, 30, 20** |
| Their p99, ms; as a multiple of that before | 43, 31, 35; 1.46, 1.33, 0.86 | 34, 35, 50; 1.13, 1.40, 0.84 |
| Repair per node, idle, MB/s | 59, 67, 71 | 64, 61, 60 |
| **Beside the logs** | 14, 21, 14 | **29, 31, 27** |
| Their p99, ms; as a multiple of that before | 41, 46, 55; 1.25, 1.65, 1.46 | 42, 58, 78; **1.73**, 1.35, **1.66** |
| Highest latency of each kill that met chains, ms | 113, 117, 173; 688, 89; 115, 130, 124 | 98, 124, 119; 81, 80, 94; 86, 184 |
| Of each such freeze | 173, 197; 101; 152, 120 | 183, 161; 101; 134, 128 |
| The median second's highest in that window | 69, 51, 72 | 68, 45, 69 |
| Unready standbys in the second before a fault, at most | 2, 3, 7 | 0, 0, 0 |
| Chain changes in 173 s: planned | 52, 64, 104 | 25, 38, 117 |
| Unplanned, without a fault | 38, 67, 6 | **25, 84, 26** |

Repair rates run from the first copy until 90% of the window's bytes, so they include the start. The release had not finished within the 29 s of its first and third window, whereas the new code needed about 22 s.

- **The stream misses its target,** with 25, 28 and 20% of its idle rate, from 15%. Its p99 is within the target.
- **Repair nearly meets its rate,** with 45, 52 and 44%, from 20 to 31%, and **misses the p99** in two runs. Windows of the logs alone differ by up to a factor of two within a run, so these ratios are coarse.
- **Healthy members are replaced as often as before.** Every such change was for an unanswered ping, and 59 of the 84 fell into the repair.
- No fault met an unready standby. With blocks of 8 MiB the release rarely did either, so these runs do not test the earlier third, which had blocks of 128 MiB. Five of the thirteen faults stalled for more than twice the median second's highest latency.

### What each step gained

The floors and the budget were measured only together. In one run of a4c6e352, on much noisier machines, the stream had 18 of 74 MB/s at a p99 of 86 against 84 ms, and repair 22 of 49 MB/s at 76 against 56 ms.
That commit had a target of 1.3, and a largest decrease to 0.7. The stream left the budget unused, so one further run of it changed the controller every 9 s ([patch](programs/device-allocation-switches.patch)), with stream blocks of 32 MiB.

| Setting | Stream, MB/s | p99, ms |
|---|---|---|
| Logs alone | | 46, 67, 42 |
| Unchanged | 38, 56, 61 | 64, 52, 41 |
| An unused share returns to 25% | 46, 55, 41 | 60, 47, 70 |
| That, and a largest decrease to 0.85 | 47, 78, 83 | 56, 52, 43 |
| That return, and a write margin of half a flush | 22, 69, 75 | 54, 54, 45 |
| The same with a target of 1.5 | 64, 113, 82 | 52, 63, 59 |
| Practically unthrottled | 98, 85, 78 | 68, 48, 46 |

The release has the return, a decrease to 0.8 and a target of 1.4. With 0.85, `rareLongWritesReduceTheShare` failed. The wider write margin was not taken, because it is unmeasured on a shared disk.
**Taking these rates as a forecast was wrong.** Shares carried over from the unthrottled phases, and their median reached 100 to 190%. Only the first figures of the first four settings had a median below 40%.

### What stands in the way

- **The stream does not reach a higher share.** The median over all nodes stayed at 26 to 32% during its 23 s, and the 90th percentile at 40 to 48%, although an unthrottled stream did not move the p99 beyond the noise.
  Inferred, not isolated: the stream moves to three other nodes with each block, the slowest of them sets the pace, and only a share that limits the work grows. A higher initial share where the flush is mostly network is the next thing to try.
- **Repair on all nodes does cost latency.** The p50 rose from 10, 11 and 14 ms to 13, 17 and 21, which is the budget of 1.4 or slightly more. On these machines, half of the idle rate and 1.5 times the p99 are about the same point.
- **A disk with a burst allowance hides its limit.** Nothing here remembers the rate that led to a slow phase, so streams still help to cause one beside 2,000 logs.

## One host

The cost on a shared disk is **not established.** The margin of a write is wider there too, so the tail beside streams has probably risen. The 32-core host had 5.6 to 15 cores of steal time during all but one of the light runs.
One pair with 60 logs and two streams gave 33 MB/s at a p99 of 28 ms for 3e688dd7, and 60 MB/s at 34 ms for the code of 7bc2835b.

One run of that code with 2,000 logs gave the streams 64 MB/s at a p99 of 2.5 s, without a counterpart. That led to the steps of 256 KiB, because the restored bound of 100 ms gave each of twelve processes 10 MiB/s.
On a simulated saturated device, a stream now takes 0.5 to 1.5 MB/s, against 3.1 with the earlier queue. That was not repeated on a real one.

## Tests

`eachProcessOnACrowdedSlowDeviceKeepsItsMinimum` has its range of before the fourth pass again, 2.5 to 5% per process instead of 1.9 to 3%. So its lower limit is stricter, and its upper limit is looser.
`slotOnAnotherClockDelaysOnlyTheNextOneAndByABoundedTime` expects 100 ms again. Twelve new cases failed with the earlier queue and copy rules. The two of the last step, for the unused share and for stalls, were not run without it.
No test covers the leader's `urgent` flag, or the class of a source's reads, and no run had a block with one replica.
