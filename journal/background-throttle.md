# Admitting background I/O by the log's latency

## Problem

Bulk writes had a fixed share of a device's time, which the launcher had to lower where nodes share a disk. They kept it while the
device was slow, and 2,000 logs then had a p99 of 1.0 and 2.5 s. A first trial with a fixed target of 1.5 ms starved bulk writes
(4 to 15 MB/s), probably because it measured the wait for the event loop and for a core too.

## Design

- **Measure the write on the log's thread.** It still includes that thread's wait for a core.
- **A relative target.** No fixed number suits NVMe, a virtual disk and a hard disk. The minimum of recent samples would drift
  upward under steady bulk load, so the baseline is measured in pauses, as BBR does for the round trip. Aligning them to the
  host's monotonic clock makes all processes pause together without a message. Waiting for a core is then part of the baseline.
- **A baseline that rises slowly,** by 10% per second. Otherwise a slow phase would raise the target and leave bulk work its share.
  The cost is that background work is near its minimum for 10 to 15 s after the load of logs has tripled their write time.
- **Additive increase.** A chain is as fast as its slowest member, so the shares of nodes on one device must converge.

Throttling the zeroing of log segments was a mistake that `JournalSpaceTest` found: it exists to make log writes faster.

## Trials

12 nodes, 32 cores, one virtual disk, Java 17. Two stream writers and two readers of 512 MiB files; each written file is also read
once. **One run of 10 to 20 s per row**, so these show directions only. Three more light runs had 10 to 14 cores of steal time and
are left out. The two groups ran on different machines, and the second also has the new detector and collector.

| 60 writers | p50 / p99 / p99.9, ms | Bulk written / read, MB/s | Baseline / mean log write, µs | Median share |
|---|---|---|---|---|
| Target 2.5× | 5.1 / 33 / 53 | 50 / 1,651 | 568 / 1,435 | 0.27 |
| 1.5×, steps of 256 instead of 512 KiB | 4.4 / 774 / 881 | 37 / 2,183 | 518 / 1,030 | 0.20 |
| 1.5×, no readers | 2.6 / 15.6 / 27 | 163 / 0 | 505 / 937 | 0.37 |
| *Second group:* no streams | 1.5 / 4.8 / 9.1 | | 467 / 447 | 2 |
| 1.5×, uncached reads of weight 25 | 2.6 / 40 / 85 | 142 / 365 | 500 / 895 | 0.50 |
| The same, no readers | 2.3 / 10.4 / 22 | 166 / 0 | 417 / 787 | 0.42 |
| **1.2×, steps of 256 KiB**, uncached reads of weight 25 | 2.4 / 9.9 / 21 | 109 / 473 | 493 / 813 | 0.40 |

The cause of the 774 ms is unknown. The run with 40 ms had 81 chain changes.

The first group showed two wrong guesses about reads:

- **A cached read is not free because its task is short.** At equal weights, readers took 2 GB/s, and their processor time probably raised the log's
  write time enough to push bulk writes down to a quarter. Large reads now have a quarter of the weight of bulk writes.
- **A read is not as large as it was requested.** With `read_ahead_kb` at 8,192, consecutive reads of 1 MiB, each through a new
  descriptor, fetched 2, 4, 8, 0, 0, 0 and 8 MiB. Those bursts precede the log's next write, and the queue does not see them. So beside
  a busy log a replica's first large read uses `O_DIRECT`, and a repeated one the page cache. Asking the kernel what is cached would need
  a mapping, which Java cannot release promptly. Without readers only this change applies: 15.6 against 10.4 ms, on different machines.

| 2,000 writers, target 1.5×, steps of 512 KiB | 1,000 flushes/s | p50 / p99 / p99.9, ms | Bulk written / read, MB/s |
|---|---|---|---|
| No streams | 175 | 18 / 80 / 111 | |
| Streams | 119 | 26 / 412 / 647 | 39 / 656 |
| *Second group:* no streams | 187 | 17 / 56 / 105 | |
| Streams, uncached reads of weight 25 | 132 | 23 / 199 / 317 | 47 / 72 |

In the last run the device was in a slow phase: it wrote 458 MB/s, log writes took 6.2 ms, and the median share was the minimum, then 0.04.
The minimum is now 0.03, with steps of half the size. That combination was not measured with 2,000 writers.

No row was alternated with a00744f, and streams without logs were not timed after these changes.

The switches of these trials are in [background-throttle-switches.patch](programs/background-throttle-switches.patch).

## Second pass: what delays a flush beside bulk work

With the settings above, bulk reads beside 60 logs fell from 2,000 MB/s to 120-200, and the logs' p99 was still 9 to 13 ms.
The readers' files were in the page cache, but each replica's first read used `O_DIRECT`, at a quarter of a share of about 0.2.

### The device alone

[device-interference.c](programs/device-interference.c) runs 24 threads of synced 4 KiB overwrites beside one kind of direct I/O.
One run, 1.5 s per row, on the host's virtual disk with ext4 and `discard`.

| Background work | MB/s | Log write p50 / p99 / p99.9, ms |
|---|---|---|
| None, before and after | | 0.7 / 1.8 / 2.1; 0.8 / 1.8 / 2.2 |
| Appends of 256 KiB, each synced; three threads of them | 153; 413 | 1.3 / 2.3 / 3.7; 1.5 / 2.6 / 3.1 |
| The same with every eighth synced; also preallocated | 482; 524 | 1.2 / 2.3 / 4.4; 1.2 / 2.3 / 2.8 |
| **Appends of 1 MiB, each synced** | 628 | 1.1 / 2.6 / 4.3 |
| Reads of 256 KiB; **of 1 MiB** | 748; 2,410 | 1.4 / 2.6 / 4.5; 1.4 / 2.6 / 3.0 |
| Freeing 128 MiB at once | 369 | 0.6 / 1.7 / **25**, at most 53 |
| Freeing in steps of 8 MiB; of 1 MiB | 367; 313 | 0.7 / 2.7 / 3.8; 0.8 / 2.0 / 4.1 |

So the small steps were a wrong guess: an operation of 256 KiB costs the log as much as one of 1 MiB. And deleting one block stopped the
device, because a batch of deletions could not be smaller than a file. Steps and direct reads now have 1 MiB. A deleted file stays open and is
truncated by 4 MiB at a time, with weight 50 instead of 10 so that deletion keeps up with writing. A file with another link is not truncated.

### Cached reads

A large read beside a busy log now first asks `mincore`. Java 17 offers that through `MappedByteBuffer.isLoaded`, and Netty's cleaner
releases the untouched mapping at once, so the earlier objection was wrong. JNA with `RWF_NOWAIT` was not built: it adds a native library, and a miss starts read-ahead.

Each group below is one run of 60 logs beside two writers and two readers, whose settings changed every 3 s in four cycles
([background-phases.patch](programs/background-phases.patch)), so these are directions. The latency is the median writer's highest per 100 ms, about
a p97; it was 2.0 ms without streams. Loopback traffic includes reads, and three copies of the written bytes.

| Setting | Latency, ms | Device writes, MB/s | Loopback, MB/s |
|---|---|---|---|
| *One driver:* cached reads of weight 100 | 8.5 | 312 | 5,066 |
| Also a scheduler slice of 100 µs for the threads that carry flushes | 8.2 | 384 | 4,860 |
| Also `SCHED_IDLE` for all bulk threads of nodes and driver | 9.2 | 337 | 4,822 |
| Also a target of 1.7 instead of 1.2 times the baseline | 9.6 | 477 | 5,188 |
| Also steps of 256 KiB | 7.5 | 288 | 4,963 |
| Weight 3 | 5.2 | 583 | 930 |
| *Streams in a second JVM:* weight 100; with reads of 4 MiB | 8.0; 8.1 | 352; 354 | 5,060; 5,079 |
| **Weight 25**; with reads of 4 MiB | 6.4; 7.1 | 366; 380 | 3,101; 3,981 |
| Weight 10, reads of 4 MiB | 5.9 | 355 | 2,067 |
| Weight 1, reads of 4 MiB, a target of 1.0 | 4.5 | 481 | 613 |

Four guesses failed. It is not the guest's run queue, since neither scheduling policy helped. It is not the driver's heap or loops, since a second JVM
changed nothing. It is not the loops' work per read (180 µs in a profile without a hot spot), since a quarter of the requests changed nothing. And it is not only
the device: cached reads alone raise the latency. It rises by about 0.8 ms per GB/s that the host copies, and a driver with logs only
then misses 0.6% of its time. That points to resources below the guest, such as memory bandwidth or shared cores, which I could not measure.
Weight 25 was chosen because it restores the read rate of a00744f. Steps of 1 MiB gained less in the cluster than on the bare device.

## Third pass: one schedule for the device

### The floor

[chain-floor.c](programs/chain-floor.c) runs 60 open-loop writers on 12 group-committing journals without a network, so its latency is the least that a flush can have.
One run of 1.2 s per row on each of two virtual machines with 32 cores. Other programs ran on B.

| Beside the logs | A: MB/s; p99, ms | B |
|---|---|---|
| Nothing, before and after | 1.5, 1.9 | 0.7, 1.4 |
| Synced appends of 1 MiB, one at a time | 842; 3.1 | 827; 2.7 |
| Of 512 KiB | 507; 2.3 | |
| Of 1 MiB, three (A) or four (B) at a time | 1,911; 3.6 | 1,195; **16** |
| **The same, evenly spaced** | 500; 1.9 | |
| Of 1 MiB, never synced | | 1,151; **34** |
| Direct reads of 1 MiB; evenly spaced | 2,519; 3.1. 501; 1.9 | 1,825; 6.1 |
| Truncation in steps of 1; 4; 16 MiB | 600; 2.1, 2.0, 3.5 | 500; 2.9, 2.4, 5.4 |
| Copying memory | 27,000; 2.1 | |

A log write is a write and a cache flush, and each waits for the bulk bytes in the device. The size of each operation was already bounded, but their number was not: each class of each node had
its own duty cycle, and the three members of a chain write at the same moment. Even the floor misses 1.5 times the p99 at 80% of the bandwidth, on both machines.

### Options

| Option | Verdict |
|---|---|
| A lock per device | Rejected. A frozen holder would stop the others, and a fast device needs several operations at a time. |
| Fixed slots from the clock and the node's ID | Rejected. A node does not know how many others share the device, and idle nodes would waste their slots. |
| **One shared time, from which each task reserves its mean duration divided by the share** | Chosen: `DeviceSchedule`. It also spaces the classes of a node that has its own disk. |

### Trials

60 logs on 12 nodes beside two writers of 512 MiB files, which are deleted. [The patch](programs/device-schedule-switches.patch) has the driver and the switches, which change within one run. Each row has
two or three phases of 2.2 to 2.5 s, so a burst of deletions moves its rate by up to half. Three further runs had 3 to 16 cores of steal time and are left out.

| Setting | Written, MB/s | p99 of each phase, ms |
|---|---|---|
| *Machine C:* logs alone | | 5.2, 3.5 |
| Separate duty cycles (another run) | 93 | 8.5, 6.7 |
| A fixed share of 2 for each node | 434 | 45, 39 |
| Schedule with a fixed share of 2.5; 1.4 | 153; 165 | 12.4, 8.6; 7.5, 6.8 |
| Of 1; 0.5 | 82; 39 | 6.7, 5.1; 6.1, 4.9 |
| Of 1.4, with steps of 512 KiB | 114 | 5.6, 5.6 |
| *Machine D, 0.4 to 1.9 cores of steal time:* logs alone | | 6.2, 4.9, 4.0 |
| Separate duty cycles | 192 | 9.2, 11.5, 8.6 |
| **Schedule** | 93 | 7.1, 8.0, 6.8 |
| With steps of 512 KiB | 61 | 6.2, 14.6, 6.9 |
| Bulk threads also sleep between their steps; with steps of 2 MiB | 190; 92 | 13.4, 7.1, 6.4; 7.0, 7.4, 6.0 |
| Two readers too, at 2 GB/s: separate duty cycles | 87 | 16.6, 10.9, 12.9 |
| **Schedule** | 62 | 12.9, 11.4, 6.9 |

The schedule lowered the tail by a fifth, but also the rate, because one share with the old increment now stood for all nodes. The share therefore also grows by 5% per step. No row above has that change.

### Cached reads delay flushes in the run queue

The second pass blamed resources below the guest. That was wrong: copying 27 GB/s hardly moves the floor, and omitting `mincore` changed nothing (8.6 against 8.3 ms).
A trace of the scheduler and the block layer shows the cause. Beside 2.3 GB/s of cached reads, the p99 rose from 5.0 to 9.6 ms and the device's write times stayed level.
But the threads that carry flushes waited for a core for 733 instead of 68 ms per second, counting only the part of each wait above 0.5 ms. They waited behind compilers, bulk loops and read threads, while half of the cores were idle.
The launcher puts each node into its own autogroup, which probably explains why scheduling policies had no effect.

| On machine D | Read, MB/s | p99, ms |
|---|---|---|
| Unchanged | 2,122 | 8.7, 11.0, 6.7 |
| Bulk threads yield between their steps | 2,088 | 9.3, 6.6, 6.3 |
| They sleep | 1,738 | 7.2, 6.0, 6.4 |
| Weight 6 instead of 25, on machine C (unchanged: 7.8, 8.8) | 532 | 5.1, 4.6 |

None was kept. Yielding is within the noise, sleeping slows streams on idle hosts too, and a kernel that wakes a thread on an idle core should not need either. That last claim is untested.

## Fourth pass: a target that follows the tail

60 logs on 12 nodes, 32 cores, one virtual disk, three machines. [The patch](programs/weighted-throttle-switches.patch) has the driver and the last machine's switches.
Each figure is a phase of 1.5 to 7 s, and phases alternated within one run. Streams have files of 256 MiB, and logs do not roll.

### The limit, and where the time goes

The disk writes 1 MiB in 0.68 ms, or 1,500 MB/s, but only in bursts. Two machines became slow for seconds at a time once they wrote about 420 and 290 MB/s continuously:
the p99 of a small write then rose from 0.3 to 4.9 ms, and that of flushes to 10-55 ms. Growing logs take 120 to 180 MB/s, about half of it for zeroing and most of the rest for padding.
So they leave 110 to 250 MB/s, or **37 to 83 MB/s of streams** with three copies.

| Beside the logs | Mean log write, ms | Flush p50 / p99, ms | Written; read, MB/s |
|---|---|---|---|
| Nothing | 0.44 to 0.49 | 1.5 to 1.6 / 2.9 to 3.7 | |
| Writes at a fixed rate | 0.59 | 1.9 / 5.7 | 81 |
| Writes and deletions under the old control | 0.81 | 2.4 / 6.8 to 10.4 | 94 |
| Cached reads of weight 25 | 0.56 to 0.67 | 2.1 to 2.3 / 5.2 to 10.0 | 0; 2,200 to 2,500 |
| Of weight 6 | 0.51 | 1.8 / 4.7 to 5.2 | 0; 578 |

A flush waits for up to two writes on each of three nodes, so a fifth more per write adds 55 to 80% to the p99. **The control did what it was told, and its target was wrong:**
1.2 times the mean plus 0.25 ms is 1.7 times the mean on this disk. Cached reads were not controlled at all. With warm JVMs, all threads that carry flushes together waited for a core for 369 ms per second beyond 0.5 ms each,
behind bulk loops, collectors, read threads and the readers themselves.

### Changes

They were measured only together.

- **Each write is weighted by its duration.** One stall of 5 ms among 70 writes of 0.5 ms moves a plain mean by 13%, although it delays a tenth of the interval's flushes. The weighted mean doubles.
- **The margin is a fifth of the baseline,** and at least 0.1 ms. The share moves in proportion to the distance from the target, so that noise averages out in so narrow a margin.
- **One share for the device,** beside the schedule. Proportional steps have no additive term that would make separate shares converge, and a chain is as fast as its slowest member.
- **Only a share that is used grows.** It was at its maximum of 4 whenever a stream started.
- **Cached reads follow the share,** in slots of their own, and pause for the baseline. They keep a quarter of one thread per device, and may now exceed that where they do no harm.
- **A slot may be 250 instead of 100 ms away.** Two dozen waiting classes need 120 ms at the new rates, and beyond the bound slots overlap. On a crowded slow device, this lowers a node's minimum from 3% to 2% for tasks of 5 ms.

| Two writers and two readers; written files are read once and deleted | p50, ms | p99 of three phases, ms | Written; read, MB/s |
|---|---|---|---|
| Logs alone | 1.6 | 4.7, 6.7, 2.6 | |
| Old control | 2.9 | 8.6, 16.8, 7.8 | 82; 2,036 |
| **New control** | 2.0 | 6.3, 5.7, 4.3 | 37; 863 |
| With steps of 2 MiB, written in pieces of 256 KiB, and truncation in pieces of 512 KiB | 1.9 | 5.8, 5.0, 4.4 | 22; 719 |
| The same with a margin of 0.4 | 2.2 | 12.5, 5.5, 5.9 | 42; 1,202 |
| Only the larger steps, with that margin | 2.0 | 13.2, 5.6, 4.6 | 39; 793 |

**This is a trade: the tail halves, and so do the streams.** The tail is the customer's first figure, so it decides.

### Tests that changed with it

The author of the change edited these, and no one else has checked them as twins. [The allocation per device](device-allocation.md) restored the bound of 100 ms, and both loosened tests have their old limits again.

| Test | Edit | Reason |
|---|---|---|
| `eachProcessOnACrowdedSlowDeviceKeepsItsMinimum` | **Loosened:** 1.9 to 3% per process, from 2.5 to 5% | It failed with 2.1%. The product's minimum really is lower: one task per 250 ms |
| `slotOnAnotherClockDelaysOnlyTheNextOneAndByABoundedTime` | **Loosened:** 250 ms, from 100 | It asserts that bound. The longer wait was not measured by itself |
| `backgroundWorkTakesAsMuchAsKeepsTheLogAtItsTarget` | A task slows a write to 1,583 µs, from 3,000 | The target fell from 1,450 to 1,200 µs. This keeps the equilibrium inside the unchanged range |
| `processesOnOneDeviceTakeTheSameShareTogetherAndRarelyOverlap` | A task adds 380 µs, from 1,000 | The same |
| `cachedReadsKeepTheirWeightOnASlowDevice` | Renamed, and the slow phase starts 1 s before the measurement | Cached reads now fall to their quarter instead of always having it. The range is unchanged |

### Separate runs

[run-logs-beside-streams](programs/run-logs-beside-streams) alternates `bench wal` between a cluster with the change and one without, for 15 s each. That machine had steal time in four of the runs.

| | p99, ms | Written; read, MB/s | Steal, cores |
|---|---|---|---|
| Logs alone | 5.7, 4.0, 14.8 | | 0.1, 0, 7.6 |
| Old control | 22.4, 17.2, 25.0 | 82, 52, 60; 1,924, 1,904, 1,551 | 0.1, 3.9, 7.8 |
| New control | 6.6, 18.8, 11.4 | 32, 14, 80; 512, 363, 1,421 | 0.5, 6.7, 0.2 |
| New control, after a kill with 2.6 GB stored and `repair.delay=2s` | 9.0 | | 0.7 |

Only the first round compares like with like. The last run with the new control directly followed the steal time, and probably began with a baseline and a share from it.
The repair was not timed, and its p99 includes the kill.

The series was repeated once, on a machine with at most 0.6 cores of steal time:

| | p99; p99.9, ms | Written; read, MB/s | Device writes, MB/s |
|---|---|---|---|
| Logs alone | 6.2, 5.6, 4.3; 10, 11, 7 | | 79, 84, 90 |
| Old control | 17.3, 18.6, 16.3; 51, 41, 24 | 76, 77, 95; 1,977, 2,196, 2,211 | 276, 292, 352 |
| **New control** | 6.4, 5.7, 4.8; 10, 8, 7 | 39, 33, 24; 564, 557, 504 | 190, 178, 160 |

The p99 is within 1.12 times its value alone, but streams get only about a third of what the logs leave of 350 MB/s. Each run alone had a colder driver, which flatters that ratio.
No written file was finished, so these runs of the new control had no deletions. The first had two chain changes, of unknown cause. A margin between 0.2 and 0.4 is the next thing to try.

### What did not help

The hope was a cheaper byte, so that both targets could be met with room to spare. Writes ran at a fixed 300 MB/s, and phases in which the disk was slow are left out.

| Option | p99 per phase, ms | Verdict |
|---|---|---|
| Steps of 1 MiB | 5.6, 6.1, 5.7, 5.3 | Kept |
| In pieces of 256 KiB; of 128 KiB with gaps of 0.1 ms | 5.7, 5.9, 5.5, 5.3; 5.6, 5.8, 5.2, 4.7 | The size of a request is not the cost |
| Steps of 512 KiB | 5.8, 5.8 | |
| Of 2 MiB in pieces with gaps; of 4 MiB in pieces | 5.1, 4.9, 4.0; 4.7, 5.3 | Fewer syncs gain a little at a fixed rate, but nothing under the control above |
| Truncation by 4 MiB; by 512 KiB, without writes | 3.9, 4.8, 3.0, 4.2; 2.7, 3.6, 3.8, 2.8 | Not repeated on the next machine: 3.3 against 3.6 |
| Cached reads with; without poll pacing | 10.0, 6.4, 5.5; 6.7, 7.7, 6.7 | Pacing is not the cause |

Not built: reusing the files of deleted replicas. On a busy host, `chain-floor.c` had the same p99 beside overwrites as alone, in one of two runs. But that gains only where streams are deleted as fast as they are written.
The largest remaining lever is the logs' own traffic, which is 11 to 16 times their bytes while the journal grows.
