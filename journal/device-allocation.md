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
3. The common share follows a budget for the whole flush. The geometric mean of the flushes at this node's heads may rise to 1.3 times its baseline, and a journal write by a sixth of that baseline.
4. A baseline stays within three times, or 3 ms, of the least recent one, which rises by 0.5% per second.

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
