# Bursts of rolling logs

**Problem.** When 2,000 logs close, rename and create at the same moment, each was reported to wait 1.1 to 1.9 s, and small
reads 400 ms. The goal was 400 ms for the slowest and a read p99 of 50 ms. `bench metadata --operations roll` now measures it.
Its logs are otherwise idle, and it shows a smaller problem than was reported: 0.4 to 1.5 s on 0.2.0.

## Floor

| Limit | For 6,000 operations |
|---|---|
| Three dependent commits of about 4 ms and one chain write, with batches of any size | About 15 ms |
| 256 commands in flight, at 4 to 6 ms per commit | 95 to 140 ms |
| The service loop of 0.2.0, at over 100 µs of CPU time per command until it is compiled | Over 600 ms |

The loop's CPU time is the limit. The window is chosen to stay just clear of it, because a chain change waits behind the window.

## Changes

The shares are diagnostics: CPU profiles of the leader's loop over 12 bursts and their setup, on an overloaded host. The profile is
flat beyond these rows. The changes were timed only together.

| Change | Share before | After |
|---|---|---|
| Sockets, TLS and message encoding run on a second loop, with one wake-up per batch in each direction | 21% | 4% of the smaller total |
| RocksDB is written by another thread. Reads see the queued mutations; scans and checkpoints wait for them. | 13% | 4% |
| Absent queues are cached, and a node's open replicas are hashed | 6% | Not profiled again |
| A close leaves the queue of pipeline commits, and each class has its own limit of commands in flight | None | In the simulator, a commit sent after 999 closes returns before half of them |

Before, one background command in flight cut the window from eight entries to two.

## Results

A quiet 32-core virtual machine with one disk, 12 storage nodes, 3 members, no TLS, a new cluster for each run, and the same
driver for both sides. Three alternating runs; each cell is the range over runs and bursts.

| | Slowest roll, ms | Read p99, ms | Leader's loop, CPU s |
|---|---|---|---|
| Before the first two and the last change, bursts 2 to 4 | 369–1,507 | 38–309 | 13.5–18.0 for 8 bursts |
| After them | 330–569 | 24–57 | 9.2–9.7 |
| Before, bursts 7 and 8 | 326–578 | 24–48 | |
| After | 234–334 | 21–35 | |
| 0.2.0, bursts 1 and 2 | 506–1,450 | 71–713 | 8.2–10.7 for 6 bursts |
| c0a8915, with the other changes of 0.3.0 | 655–938 | 72–196 | 6.0–6.7 |
| 0.2.0, bursts 3 to 6 | 395–1,114, median 537 | 34–83 | |
| c0a8915 | 303–606, median 353 | 28–324, median 39 | |

The goal is met in most bursts from the third on: 10 of 12 for each figure. The first two bursts of a new cluster miss it, while
the leader's compiler threads use more CPU time than its loop. The first comparison lost up to 210 s of CPU time to its host in one run
of the earlier commit.

Creates of 1 KiB by 64 threads, for 8 s after those bursts: 3,079 to 3,363 per second on 0.2.0, and 2,841 to 3,438 now. The loop's
CPU time fell from 7.1–7.7 s to 4.3–4.6 s, but the rate did not rise, so the loop was not its limit. No run was long enough to
finish compilation. The latency of a single commit was not measured; a call has two more thread handoffs, and no longer waits for RocksDB.

## Wrong guess

The first burst took 9 to 15 s on both commits, which looked like cold storage nodes. Wall-clock profiles showed idle servers.
The driver's 2,000 threads had reached one unlinked lambda together and waited for the JVM's locks. The benchmark now rolls one log first.

## The warm-up, and what a first burst waits for

The member's warm-up ran 384 chain changes, which reaches only the first compiler. It now also closes, renames, creates, locates, recovers leases
and connects, and continues to 6,400 of each while the member is idle and has four processors. That takes 5 to 6 s. Cluster management has
[its own loop](management-loop.md).

[AllocationBurst.java](programs/AllocationBurst.java) on 19 separate machines with TLS (members with 4 cores), one run each, in ms:

| | Short warm-up, one loop | Long warm-up, two loops |
|---|---|---|
| One commit on an idle leader | 12.1–16.5 | 10.0–12.4 |
| First 15 simultaneous allocations; their commits | 27; 25 | 16; 16 |
| About 370 allocations; their commits | 78–85; 55–71 | 34–40; 34–38 |
| 500 allocations; their commits | Not run | 40–52; 38–44 |

**500 allocations still take about four commit times, not one.** A call that touches no log takes 4.6 to 6.2 ms there, so a single commit is two
round trips and 2 to 3 ms. A burst needs at least two commits, because a follower has one batch in flight and the first call travels alone. The rest grows
with the count, and was not split between the leader, the driver and the machines' tunnels. In a local profile before the change, no part of a call dominated the serving loop.

Wrong guess: that the first burst of rolls waits for a cold leader. In one local run under a profiler, it took 586 ms on a new cluster, and 627 ms for a second, new driver
on the same cluster. Most of the excess is therefore in the driver's JVM.

## What remains

[The last section](#2000-clients) has the runs on separate machines, where the goals are missed. The leader's serving loop is busy for under 300 ms in the
second of a burst there. The reader shares its JVM and its tunnel with the 2,000 writers, and their shares of its latency were not separated.
Small reads without a burst were slower than on 0.2.0 in all three pairs, by 13 to 30%, with a mostly idle leader. The cause was not found.

One run each on the 32-core host, without TLS:

| | 84c44ff | 0.2.0 |
|---|---|---|
| Slowest roll of each burst, ms | 1,163, 450, 354, 278, 284, 221 | 1,064, 626, 679, 589, 548, 577 |
| Read p99, ms | 942, 112, 43, 30, 38, 29 | 464, 126, 67, 39, 37, 34 |
| Lease recovery of 1; 200; 2,000 files, ms | 7; 43; 876 | 6; 38; 519 |
| Creates; stats; reads per second, for 5 s | 3,301; 48,900; 33,200 | 2,983; 51,400; 37,500 |

Wrong guess: that thread-local allocation buffers explain the first burst. When the driver's 2,000 threads start, Shenandoah logs buffers of 4 MiB, an allocation
rate of 7 to 8 GB/s, and once a degenerated collection of 96 ms. But in three alternating runs on one cluster of separate machines, the first two bursts took
708 and 1,155, 438 and 477, and 411 and 352 ms with `-XX:TLABSize=64k`, against 696 and 358, 532 and 569, and 329 and 348 ms without.

In `bench metadata`, threads that have recovered their lease exit while the others are still timed. Exits are over a quarter of those threads' samples, so its
figure for 2,000 files includes driver work. `OutageLoad` keeps its threads.

## Not built

- **Appending on the Raft loop.** The append is 12% of the loop's time, mostly for the small entries outside bursts, and moving it adds a handoff.

## 2,000 clients

The commit is 609ee55, on AMD EPYC virtual machines with Java 17, real syncs, a class archive and the JVM options of the systemd units.
Three members with 4 cores, eight storage nodes with 2 and a driver with 8 ran with TLS. User-space tunnels connect them, so a stat takes
about 5 ms. Each run has a new cluster, and cells list the runs in order. No run had an error.
The versions alternated, except that in the first three rows 0.2.0 ran first in the last two pairs. Those rows used a second set of such machines.

```sh
chainfs bench metadata --uri URI --client-set tls.directory=D --operations roll --roll-bursts 6
java -Xms8g -Xmx8g -Dtls.directory=D -Dseconds=32 -cp 'lib/*' journal/programs/OutageLoad.java URI lease   # or mutate, or write
chainfs bench metadata --uri URI --client-set tls.directory=D --operations create,stat,read --warmup 10s --duration 10s
```

`OutageLoad` also gets huge pages and the [client's JVM options](../docs/use/java-api.md), and its faults come from outside. The rolls use the 0.3.0 client for both versions.

| Figure | Target | 0.3.0 | 0.2.0 (a00744f) |
|---|---|---|---|
| Leader frozen under 5 mutations/s per client: longest call, s | 1.5 | 1.23, 1.41, 1.31 | 3.40, 3.07, 4.61 |
| Leader killed | 1.5 | 0.98, 1.18, 0.90 | 3.84, 1.48, 1.05 |
| Power loss of all servers under 10 flushes/s per client: from their start to the last writer, s | 10 | 7.7, 8.1, 9.0 | 10.7, 14.8, 10.9 |
| All logs roll at once: slowest roll of the median burst, ms | 400: **missed** | 555, 428, 436 | 602, 649, 813 |
| Of the worst burst | | 806, 536, 966 | 770, 868, 1,376 |
| Read p99 in the median burst, ms | 50: **missed** | 104, 151, 132 | 112, 178, 127 |
| Lease recovery of 1 file, median of five, ms | 15: **missed** | 31, 22, 21 | 20, 22, 25 |
| Of 200 | 50: **missed** | 78, 50, 51 | 58, 56, 70 |
| Of 2,000 | 300: **missed** | 514, 259, 349 | 330, 341, 439 |
| 64 threads, after the rolls and recoveries: creates of 1 KiB per second | | 1,842, 2,060, 2,186 | 1,966, 1,522, 2,567 |
| 1,000 stats/s | | 10.2, 13.0, 11.0 | 11.6, 7.5, 11.9 |
| 1,000 reads/s | | 6.9, 5.3, 4.9 | 7.9, 7.7, 6.0 |

After SIGKILL of 12 nodes and all members on one 32-core machine, the last of [10,000 logs](cluster-restart.md#10000-logs) flushed 4.5, 4.5 and 4.8 s after the last registration. The target of 3 s is **missed**.
