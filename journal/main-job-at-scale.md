# The main job on 48 and on 400 machines

## Questions

One host shares its disk and cores among all nodes, and its round trips take microseconds. It cannot answer these:

1. On 48 storage machines with 15 chains each: does the standby keep its stalls where round trips are real? Does early suspicion move healthy nodes?
   Which of a kill, a power loss, a freeze, a slow disk, a slow link, a lossy link, a one-way cut and the loss of a rack costs most? 48 is the least size of the separate shape.
2. Only then, on 400 with 2,000 writers: where does the time of a flush go at full size? Do the leader, the standbys and the tail hold when a rack of 20 and the leader fail?
3. On 400 machines, a fifth of the nodes was excluded at any time, and each log moved once a minute. On 48 again: do these exclusions shorten the tail or lengthen it? A shared host has no slower machines.
4. The first run on 400 failed the leader and the rack 3 s apart, measured no kill, and left 50 writers unverified. With the release's code: how long do writers stall when both fail at one instant,
   when the new leader knows no standby's state, and is every byte there? One host cannot run this load. The changed programs are rehearsed on 48 machines, which also answers question 3 and gives the tail to compare with.
5. With members that [keep their connections to the nodes](first-probes.md), and the plan of question 4: how long do 2,000 writers stall when the leader and a rack of 20 fail at one instant, and is every byte there?
   The release took 2,966 ms, and the target is 1.5 s. What do single kills and freezes cost, how many standbys are unready, how many chains change without a fault, and how fast are the streams?
   The release's stall did not appear on 48 machines, so a smaller cluster cannot confirm the remedy. A scaled plan was rehearsed on 24.

## Method

[run-separate-machines](programs/run-separate-machines) runs on every machine, with the plan for [48](programs/separate-machines-48.json) or [400](programs/separate-machines-400.json),
and [summarize-separate-machines](programs/summarize-separate-machines) reads its output. Each run has a new cluster with TLS, default settings and the systemd units' heaps. BookKeeper 4.18.2 has its defaults, no TLS,
one client per writer and no prefill. Its stream writer failed, so it ran without streams. Beside the load, each machine times a TCP echo to the next one, and reads its counters of CPU time.

Storage machines have 2 virtual cores, drivers 4, and metadata members 4, or 8 in the large run. Their hosts have other tenants, their speeds differ by up to a factor of 2, and their traffic passes through
user-space tunnels on their own cores. Above 256 machines, a tunnel that was idle for 30 s delays its next packet. So ratios mean more than milliseconds.

## Kept connections on 400 machines

Question 5, in **one run** of df6ebda8, with the release's plan and 15 s more for the verification. The machines were other ones than the release's, so small differences mean nothing.
**The leader and a rack cost 3,310 ms, against the release's 2,966. The target of 1.5 s is missed, and kept connections did not shorten the stall.**
All 48 drivers finished without an error, and verified 6.6 and 146.8 GB of logs and 52.4 GB on the stream drivers.

| Phase | Limit, ms | Half | 90% | Last | Highest latency of a record | The release: half; last; highest latency |
|---|---|---|---|---|---|---|
| Flush call without faults, by driver's p50 | 6.7: three round trips of 2.04 and a sync | 8.2 | 8.6 | 29 | | 8.0; 24 |
| Two kills, until each of 21 and 21 chains had changed | 33 | 128, 110 | 145, 113 | 521, 117 | 496, 222 | 103 to 122; 103 to 175; 115 to 145 |
| Three freezes, 19, 16 and 18 chains | 33 | 135, 136, 146 | 207, 136, 153 | 256, 142, 153 | 274, 266, 155 | 111 to 145; 277 to 965; 264 to 934 |
| The leader killed and a rack of 20 frozen at one instant, until the new leader served | 500 | 599 | | | | 717 |
| The new leader's first probes of 377 live nodes, from their start | 2: a round trip | **494** | 530 | 609 | | Not logged |
| The same fault, until each of 310 chains had changed | 750 | 3,149 | 3,164 | 3,186 | **3,310** | 2,600; 2,890; 2,966 |

The limits are counted as for the release, below. In both runs, a change's time is that of the leader's log line, which is written 50 ms after the commit.
The third kill hit a node without streams. The median second of that window had a flush of 214 ms, against 155, so only one single fault stands out: one change after a kill took 429 ms from its stamp, for an unknown reason.

| Median driver; slowest driver, ms | No fault, 40 s | The release | Streams and faults, 85 s | The release |
|---|---|---|---|---|
| p50 | 14; 65 | 13; 43 | 13; 56 | 13; 22 |
| p99 | **71**; 344 | 39; 140 | 51; 215 | 50; 100 |
| p99.9 | **129**; 524 | 71; 213 | 2,523; 2,720 | 1,999; 2,277 |
| Highest | 246; 700 | 196; 326 | 3,178; 3,310 | 2,785; 2,966 |
| 1,000 records/s; flushes/s | 400; 208 | 400; 217 | 400; 216 | 400; 214 |
| Planned moves; changes without a fault, of logs | 2,717; 63 | Not recorded | 707; 133 | Not recorded |
| 16 streams, MB/s in all | | | **430** | 141 |

One driver lost 65% of its time to its host, and had the highest p50 and p99 of both windows.

| Percent of the cores' time with streams and faults, median machine | User space | Kernel and interrupts | Idle, with disk I/O pending | Taken by the host | Idle |
|---|---|---|---|---|---|
| Storage machines | 13 | 44 | 7 | 2 | 33 |
| The same in the release | 13 | 44 | | | 32 |
| Log drivers | 11 | 30 | 0 | 2 | 57 |
| Stream drivers | 7 | 12 | 0 | 1 | 81 |
| Metadata machines | 7 | 6 | 0 | 2 | 81 |

A storage machine spent 0.19 of its 2 cores in its event loop, 0.06 in journal writes and 0.57 in the tunnels.

### Why the last were last

**They waited for the new leader's grant.** The slowest change of the slowest driver took 127 ms to detect, 2,898 to get its stamp, 47 to copy and 73 to commit.
No chain of the rack had its stamp until about 1.9 s after the leader began to serve, and most had it after 2.3 s. The leader declined 3,583 suspicions in its first 21 s. Only 2 standbys were unready before the fault.

The release's guess of first probes of 0.4 to 0.5 s is now measured, and four times 494 ms matches that wait. `SuspicionProber` keeps a request's probes until it decides, so a faster second probe does not release the request.

**The guess that kept connections would make these probes fast was wrong.** The fault came 289 s after the last registration, and the future leader had 942 open files a minute before it, which fits two connections to each node.
Why its probes were slow is **not isolated.** Half of them took 494 to 609 ms, which suggests a common queue at the leader:

- It had 3,387 open files 22 s after the fault, so it gained about 2,400 connections. The other follower gained 900.
- Its handshake threads ran for 6.1 s in that window and waited 3.7 s for a core, against 1.9 and 0.2 s on the other follower.
- An echo from the killed leader's machine to it took 104 ms once in the second of the election, and 2 ms before. So the tunnels may have a part.

The simulated scenario and the run behind a proxy delayed only the members' new connections, and not their open ones. So they could not show this.
Not built: comparing a suspect's silence with the peers' latest probes instead of the request's first ones. That would not depend on why the first probes are slow.

### Other results

- **Standbys catch up in 20 s.** Of 2,000, 1,582 were unready 4 s after the prefill's start time, 16 after 19 s and none after 37 s; the release had 504 after 42 s.
  The single faults met at most 31, against 5 to 12%. The rack's loss left 200 after 10 s and 9 after 16 s; the release had 145 after 20 s.
- **Streams are three times as fast,** at 23 to 31 MB/s each by their drivers' means.
- **The first placement had hot spots, and the tail without faults is worse than the release's.** A node holds 15 chains on average. In the first 13 s of the load, four nodes each lost 284 to 299 different logs to planned moves, after they were excluded as slow.
  There were 4,005 planned moves in the warm-up, 2,362 in the window's first 15 s and 355 in its other 25 s. The median driver's longest flush per second fell with them, from 113 to 215 ms in those 15 s to 49 to 130 afterwards.
  The fullest node held 71 streams at the window's start and 27 at its end. The cause was not examined, and it is unknown whether the release had such hot spots. In the second window's load, no node lost more than 20 logs.

## The release on 400 machines

Question 4, in **one run** of a088fdc6: 400 storage machines in 20 racks, and 2,000 writers on 40 drivers. The second window had blocks of 128 MiB that were filled uniformly, and 16 streams of 2 GiB files.
All drivers finished without an error, and verified 6.6 and 146.8 GB of logs. The plan was rehearsed once on 48 machines with 16c3d7e2, with a rack of four and a warm-up that was 20 s shorter.

| Median driver; slowest driver, ms | 400, no fault, 40 s | 48, no fault, 40 s | 400, streams and faults, 85 s | 48, the same |
|---|---|---|---|---|
| p50 | 13; 43 | 13; 16 | 13; 22 | 15; 15 |
| p99 | 39; 140 | 42; 49 | 50; 100 | 64; 67 |
| p99.9 | 71; 213 | 91; 96 | 1,999; 2,277 | 303; 420 |
| Highest | 196; 326 | 255; 259 | 2,785; **2,966** | 819; 926 |
| 1,000 records/s; flushes/s | 400; 217 | 48; 28 | 400; 214 | 48; 26 |
| Streams, MB/s each | | | 8 to 10 | 7 |

Without faults, the median driver's tail holds. The slowest of the 40 had 2.2 times the p99.9 of the slowest of 4; the worst steal time of a driver was 60%.

| Phase | Limit, ms | Half | 90% | Last | Highest latency of a record |
|---|---|---|---|---|---|
| Flush call without faults, by driver's p50 | 6.6: three round trips of 2.0 and a sync | 8.0 | 9.1 | 24 | |
| Three kills, until each of 15, 4 and 19 chains had changed | 33: a missed flush, 12 round trips and three syncs | 114, 103, 122 | 128, 103, 164 | 136, 103, 175 | 145, 115, 140 |
| Three freezes, 18, 22 and 17 chains | 33 | 111, 145, 116 | 173, 152, 656 | 965, 277, 710 | 934, 264, 672 |
| The leader killed and a rack of 20 frozen at one instant, until the new leader served | 500 | 717 | | | |
| The same, until each of about 350 chains had changed | 750 | 2,600 | 2,750 | 2,890 | **2,966** |

The median second of that window had a flush of 155 ms, so the kills do not stand out. Storage machines spent 13% of their time in user space, 44% in the kernel and 32% idle; 0.6 of their 2 cores went to the tunnels.

**The target of 2 s for a rack and the leader is missed.** On 48 machines the same fault cost 0.82 s, and in the first run on 400, with a leader that was 2 s old, the rack cost 0.95 s.
The changes themselves took 30 to 160 ms; writers waited for the new leader to grant them, which it first did 1.0 s after it began to serve, and mostly after 1.4 to 2.1 s.

The cause is **inferred, not isolated.** A new leader has no connections, so its first probe of each node includes a TLS handshake, beside those of all nodes and stalled writers. Here it may also meet an idle tunnel.
`SuspicionProber` requires a silence of four times the peers' response time, and declines the request if that exceeds 2 s. First probes of 0.4 to 0.5 s would explain the result, but their times were not recorded.
Two remedies were not built, because only another run of this size could confirm them: applying the factor to a second probe instead of the handshake, and followers that keep their connections to the nodes.
The second was built later, and [did not help](#kept-connections-on-400-machines).

**Standbys catch up slowly after a prefill.** The prefill creates 130 GB of open blocks at once, which real logs do not. Of 2,000 standbys, 1,807 were unready 5 s after it, 504 after 42 s, and 59 after 102 s.
So the single faults met 5 to 12% unready standbys, which probably explains the slowest chains of the freezes. While logs grew from nothing, 0 to 16 were unready.
On 48 machines, 122 of 240 were unready 21 s after the prefill, so the tables below probably overstate how often a real log lacks its standby. The rack's loss left 407 unready after 8 s, and 145 after 20 s.

**Streams are slow beside logs:** 141 MB/s in all, against 367 in the first run, which preceded the [tighter throttle](background-throttle.md#fourth-pass-a-target-that-follows-the-tail). No stream finished its 2 GiB in the 127 s.
The throttle's margin is a fifth of a journal write, or 0.13 ms, which is under 2% of a flush on this network. A margin that includes the round trips was not built.

## The first run on 400 machines

One run of e54d96cf: 400 storage machines in 20 racks, 2,000 writers on 40 drivers, and 16 streams of 2 GiB files that wrote 367 MB/s in all.
Blocks of 128 MiB were filled uniformly. The window had 80 s, in which a node was killed, one was frozen, the leader was killed, and 3 s later a rack was frozen.

The figures cover 39 drivers and 1,950 writers, which had no error and verified all 140 GB. The fortieth also polled every node to explain its flushes. It ran its load, but was stopped before it had verified its files.
The killed node had been excluded and held one stream, so this run does not measure a kill. The leader and the rack were meant to fail together, but the machines started up to 9 s apart.

| Phase | Limit | How the limit is counted | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Storage nodes ready, s | Not counted | | 7.5 | 9.1 | 15.8 | Not examined |
| Flush call, ms | 8.6; 4.0 | Three round trips and one sync of 0.6 ms, at the median round trip of 2.7 ms; at the fastest 1%, 1.15 ms | **9.4** | p99: **37** | p99.9: 64 | The network: three of the echo's round trips add up to 10, 48 and 95 ms at these percentiles |
| Record, from its due time, ms | 13; 4.0 | A flush that takes over 5 ms adds half of the previous one | **18** | p99: **75** | p99.9: 185; highest: 946 | The same, twice. The highest came 3 s after the rack froze. |
| Drivers by their records' p50, ms | | | 18 | 31 | 39 | Slower machines: correlation with steal time 0.93. The ten with the least (6%) had 15 ms, and the ten with the most (40%) 26. |
| Freeze, until each of 18 chains had changed, ms | 44 | One missed flush, 12 round trips and three syncs | **184** | 259 | 303 | Waiting: about 125 ms passed before the new stamp, and 52 after it |
| Leader killed, until a new one served, ms | 500 | The election timeout | 720 | | | No writer waited: the highest latency was 193 ms |
| Rack of 20 frozen, until each of 285 chains had changed, ms | 44 | The same as a freeze | **448** | 520 | 661 | Waiting: about 310 ms before the stamp, 137 after it, on a leader that was 2 s old |
| Reading everything back, s | Not counted | | 10 | 19 | 22 | Not examined |

Flush and record rows give the median driver's percentiles. The cluster stored the offered 390,000 records/s in 163,000 flushes/s.

| Percent of the cores' time in that window | Computing in user space | Kernel and interrupts | Idle, with disk I/O pending | Taken by the host | Idle |
|---|---|---|---|---|---|
| Storage machines | 10 | 31 | 6 | 14 | 39 |
| Log drivers | 8 | 23 | 0 | 22 | 48 |

By thread, a storage machine spent 0.16 cores in its event loop, 0.05 in journal writes, 0.04 in the compiler and **0.41 in the tunnels**. Its journal was writing for 55% of the time, at 0.8 ms per write.
The three metadata members together spent 0.9 cores in their event loops while 2,000 logs rolled every 30 s.

So of a typical flush's 9.4 ms, about 8 are on the network, under 1 on disk and under 1 in computing; this split is inferred from the echo and the journal's timer. Machines mostly wait, for three round trips in a row.

- **The undisturbed flush is within twice its limit** at the median round trip, and its tail is the network's. Only fewer round trips would shorten it ([fan-out.md](fan-out.md)), and the customer requires the chain.
- **The tail holds from 48 to 400 machines.** Without streams and faults, the median driver's p50, p99 and p99.9 were 18, 71 and 135 ms, against 18, 83 and 125 in the first run on 48, of an earlier build.
- **A chain change takes four to ten times its limit,** mostly before the leader grants it. That is where the headroom is.
- The leader excluded 74 nodes in 40 s and stayed near its limit of 80. They were slower machines, with a median steal time of 26% against 7%.

## Faults on 48 machines

240 writers on four drivers, 12 racks, and blocks of 128 MiB that were filled uniformly. Faults came 12 s apart, so a later one could meet standbys that were not yet ready.
From outside the plan came a power loss at 189 s and, for 8 s each from 201, 213, 225 and 237 s, a disk of 100 operations/s, a delay of 50 ms, 10% packet loss and a cut of one node's outbound traffic.
Two streams ran from 258 s on. The first run of each system used other machines and the plan of 301fd9b6, which has the same faults.

The order was 9a6d3f5d, BookKeeper, 0.4.0; then 0.4.0, BookKeeper, f93f3af7, 0.4.0, BookKeeper, 8bc5f36a twice. So the current code's three runs are of two builds, and alternated only in part.
An asterisk marks a node that held at most four streams, because it had been excluded as slow; that was not recorded for the faults from outside.

| Highest latency, ms | Before: 9a6d3f5d | Now: f93f3af7, 8bc5f36a, 8bc5f36a | 0.4.0 | BookKeeper |
|---|---|---|---|---|
| The median second of the window | 295 | 124, 132, 123 | 147, 107, 102 | 426, 218, 283 |
| Kill | 362* | 144*, 252, 856 | 150*, 2,023, 2,933 | 336, 406, 389 |
| Freeze | 1,753 | 774*, 545, 713 | 135*, 3,490, 3,293 | 5,767, 6,128, 5,865 |
| Power loss | 3,310 | 700, 1,524, 1,556 | 877, 3,228, 741 | 524, 489, 545 |
| Slow disk | 2,900 | 253, 301, 297 | 188, 311, 244 | 610, 524, 508 |
| Slow link | 4,588 | 287, 307, 182 | 481, 326, 285 | 243, 272, 283 |
| Lossy link | 1,999 | 136, 117, 127 | 795, 758, 872 | 942, 918, 1,729 |
| One-way cut | 253 | 301, 270, 231 | 3,064, 3,260, 4,653 | 5,931, 5,997, 6,029 |
| Rack of four frozen | 2,163 | 1,573, 852, 1,171 | 4,178, 2,818, 5,702 | 17,433, 12,059, 11,862 |
| Kill beside streams | 1,786 | 260, 154*, 220* | 3,768, 196*, 4,653 | Hidden by the rack, 106, 198 |
| Freeze beside streams | 1,057 | 279, 643, 983 | 1,810, 2,146, 1,860 | 5,997, 6,062, 6,029 |
| **p99.9 of the whole window,** slowest driver | 2,671 | **184, 207, 180** | 2,474, 2,114, 3,228 | 11,340, 9,110, 9,044 |
| Streams, MB/s | 29 | 61, **12, 31** | 49, 70, 87 | |

ChainFS had no error, and verified 17.8 GB in each run. One driver of BookKeeper's third run could not read a ledger back, while a rack and two bookies were down.

| 40 s without faults or streams, slowest driver | 9a6d3f5d | Now | 0.4.0 | BookKeeper |
|---|---|---|---|---|
| p50, ms | 24 | 15, 28, 12 | 16, 22, 14 | 42, 22, 21 |
| p99, ms | 86 | 75, 114, 42 | 59, 84, 67 | 153, 98, 100 |
| p99.9, ms | 144 | 144, 167, 86 | 133, 129, 158 | 250, 196, 175 |
| 1,000 flushes/s, all drivers | 21 | 27, 23, 31 | 26, 23, 28 | 14, 19, 21 |
| Planned moves, warm-up included | 132 | 195, 318, 197 | 121, 161, 117 | |
| Other chain changes | 3 | **114, 111, 185** | 0, 1, 2 | |
| Median steal time of storage machines, % | 11 | 7, 8, 4 | 7, 8, 6 | 13, 7, 6 |

### What the runs showed

- **The first run's worst stalls were self-inflicted.** Moves off nodes that were 5 ms slower copied whole blocks on the ack path, for up to 4.5 s: 100 of 572 changes promoted no standby. One host hides this, because a copy over loopback is ten times as fast.
  A planned move now waits for a ready standby ([chain-change-tail.md](chain-change-tail.md)).
- **A lossy node was never excluded.** [Its delay is now a median](slow-node-detection.md#packet-loss), and that fault no longer stands out from the noise. Other changes landed between these runs, so the gain is not isolated.
- **Early suspicion does move healthy nodes,** over 100 times a minute, since the required silence follows the cost of the copy. The tail without faults is within the range of 0.4.0's.
- **The streams may have become slower** between f93f3af7 and 8bc5f36a, which holds the logs' write time closer to its baseline. The cause is not confirmed.

### Comparisons that decided nothing

- The shortest against the median round trip as a node's delay, three alternating runs without faults: the slowest driver's p99 was 44, 56 and 101 ms against 51, 46 and 48, with 5, 7 and 4 exclusions against 4, 3 and 9.
- The first three runs without exclusions did not start, because the program passed that setting to the storage nodes too.
- A required silence of 1.5 instead of 4 times the peers' probe time, in two pairs of runs with eight freezes each. The median chain had changed after 121 to 529 and 141 to 193 ms, against 126 to 762 and 123 to 184. The first pair suggested a gain
  of 25 ms, and the second a loss of as much. It was dropped. Two drivers of one such run were stopped before they had verified their files.

### Exclusions shorten the tail

Question 3, on 16c3d7e2: three alternating pairs of runs without faults, of 40 s after a warm-up of 30 s. The other side had `--metadata-set slow.node.max.percent=0`. No run had an error.

| Slowest of four drivers | With exclusions | Without |
|---|---|---|
| p50, ms | 14, 12, 12 | 12, 15, 11 |
| p99, ms | 45, 39, 48 | 42, 65, 74 |
| p99.9, ms | **81, 69, 80** | **115, 112, 224** |
| Planned moves; other changes | 229, 195, 180; 116, 156, 220 | 0; 164, 166, 271 |
| Steal time of the median and the worst storage machine, % | 7, 5, 5; 34, 18, 23 | 5, 5, 4; 23, 45, 55 |

The guess that exclusions only spend standbys was wrong, and the default stays. Two runs without them had a worse slowest machine, so the gain may be smaller than it looks.

## What stands in the way

**Missing standbys are the tail.** After a kill or a freeze, the median chain has usually changed in 90 to 220 ms. But in a third of the 46 faults of the last comparison, and in most of the table's, some chain apparently had no ready standby, and waited 0.5 to 1.7 s for a silence and a copy.
About 750 changes in 120 s, half of them optional, each use a standby, and the next one needs seconds to copy. [keep-ready-standbys.patch](programs/keep-ready-standbys.patch) addresses that and is unmeasured.
Two standbys, so that a successor is ready before its predecessor goes, were not built.

The target of 120 ms on separate machines is **missed**, and these machines cannot show it: their ordinary second has a flush of 120 ms. Half of BookKeeper's p99.9 without faults is missed too.
