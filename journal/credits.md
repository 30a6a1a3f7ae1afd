# Credits and liveness on storage nodes

## Problem

`Backpressure` paused sockets. That delayed pings and unrelated streams, so overload looked like failure, and stalled
writers probed three nodes, each of which scanned all its streams. 64 greedy streams raised other logs' p50 from 3 to 400 ms.

## Decisions

| Question | Rejected | Kept |
|---|---|---|
| Who shares the budget? | All open streams: beside 500 light logs, a 256 KiB record would take 32 round trips | Backlogged clients, and then their backlogged streams |
| Can credit be taken back? | No: streams that were busy in turn would keep 16 MiB each | The latest ack holds; the node enforces only the highest limit |
| How does a writer learn of a stall? | Probes | Acks without progress, from a list of the streams that wait |
| How is a local pause told from a silent peer? | Measuring pauses and extending timeouts | Counting timer ticks instead of time |
| Which copy starts first? | Arrival order | The shortest, except for repair |

## Wrong guesses

- 64 KiB of unaccounted credit per stream seemed harmless. With 2,000 writers on four nodes pinned to one core, a ping
  between nodes took 12.6 s, probably behind that credit. The initial credit is now 16 KiB, and idle windows add up to at most
  four budgets, or 4 KiB per stream. The ping was not timed again.
- Reporting a silent link to the leader at once made it replace two members where one was cut off. Links are now
  reported about 250 ms after the unanswered ping.

## Result

One run of 3 s on 12 local nodes, at eeabb58. One client with 64 asynchronous streams of 60 KiB records offered 983 MB/s
and stored 357. The p50 of 20 ordinary logs rose from 1.1 to 1.9 ms, and their p99 from 2.9 to 5.4 ms. No chain was rebuilt.

Three alternating runs with 492 MB/s offered. On e5083e0 the ordinary logs had a p99 of 36, 50 and 64 ms, and the greedy
streams fell seconds behind. On 5d98cda the logs had 11, 13 and 12 ms, and the greedy streams 15 ms. That is three times
the p99 of 60 logs alone. At this lower rate the greedy streams probably stay logs and share the log device's writes.

# Credit from the service rate

## Problem

With four nodes pinned to one core, 1,500 writers of 1,000 B every 5 ms stored 1.0, 1.4 and 2.0 MB/s on 0.2.0, and some
got nothing. That run and the counts below are diagnostics from a busy host, on tmpfs:

```sh
journal/programs/run-flow-control . /dev/shm/cluster 4 1500 blocking 0 15:100:0 '5:1000:0:$PIN 31' 10:1000:0 10:1000:0
```

In 6 s the nodes made 57,000 sends and 25,000 reads, but only 133 polls and 355 journal writes. Three causes:

1. **Control traffic grew with the wait.** Every waiting stream got a stall report from each member every 50 ms, and its link a ping.
   For 1,500 links that alone exceeds a core.
2. **Every stream had credit at once,** so a loop's iteration took 360 ms, and a window of 4 to 29 KiB needed several of them.
3. **Links between nodes starved.** A read into a partial frame's buffer fetches only that frame, and a socket had four reads per iteration.
   One link had 1.2 MB unread, while each of 190 client sockets got the same service.

## Options

| Option | Result |
|---|---|
| Smaller windows for all streams | Rejected: rate × 50 ms ÷ 1,125 streams is under 3 KB, and system calls then cost more than the bytes |
| Every member admits streams in turn | Rejected: a tail would hold credit for a stream that waits at its head, and two nodes could wait for each other |
| A token bucket per client, with a rate controlled by the loop's delay | Not built: it needs a signal each for CPU, disk and network, and a controller to tune |
| Pings ahead of the output queue | Not built: the backlog is in the kernel's buffers. Acks and pongs use the direction that carries no data, and credit bounds the other |
| Heads alone admit, from a budget of acked rate × delay | Kept: Little's law makes the delay the equilibrium for any bottleneck, without a congestion signal |

## What each step gave

`OverloadScenarioTest`, in virtual time: 100 or 150 logs on three nodes of 8 MB/s. Goodput is relative to a capacity that
counts only the cost of bytes. The greedy case has 64 streams beside 15 logs whose p99 is 7 ms alone.

| Step | CPU 10×: goodput, least share, rebuilds | Greedy: the others' p99 with CPU, disk, network as the limit, ms |
|---|---|---|
| Before | 0.52, 0.00, 52 | 73, 64, 48 |
| Budget, admission, fewer stall reports | 0.67, 0.31, 58 | 14, 14, 23 |
| Added bytes per √clients; acks report overload | 0.83, 0.63, 91 | 13, 12, 23 |
| The budget starts at 256 KiB instead of its maximum | 0.81, 0.76, 26, all in the first 2 s | 29, 13, 18 |
| Base latency rises only without a backlog; no idle windows for a waiting client | 0.78, 0.70, 16, all in the first 2 s | 11, 12, 11 |
| Final, with the new detector, seeds 1 to 5 | 0.74 to 0.82, 0.83 to 0.93, 0 | 10 to 11, 11 to 13, 9 to 12 |

In the final runs the disk and network cases had a goodput of 0.95 to 1.00, and the least share of any case was 0.52.

On the busy host, admission alone raised the real goodput to 5 to 8 MB/s, and longer reads to 11 before false rebuilds set in.
On a quiet host with a real disk, one run each, in two phases of 12 s:

| Quantum | Goodput, MB/s | Least share | Rebuilds |
|---|---|---|---|
| 32 KiB (kept) | 40, 42 | 0.64, 0.69 | 0, 12 |
| 64 KiB | 34, 36 | 0.28, 0.48 | 2, 5 |
| 128 KiB | 35, 36 | 0.18, 0.39 | 3, 1 |

Two later runs with 32 KiB, on a newer main, were much worse: 6.8 and 16.7, and 8.0 and 13.5 MB/s. Their least share was 0 in the
first phase and 0.62 and 0.51 in the second, with 870 and 880 rebuilds. The cause is not isolated. In the runs above, the nodes were already
overloaded before they were pinned, so the writers had been told. In these they were not, and 250 to 350 writers changed chains within 4 s.
The copies that follow such changes probably took much of the core. Other commits also lie between the two sets of runs.
The core's peak was not measured again; against the earlier 69 MB/s, all runs miss 90%.

One greedy client with 64 streams on 12 nodes, one run: the p99 of 60 other logs rose from 3.0 ms to 28 ms with 256 MB/s offered, and to
15 ms with 768 MB/s, of which it stored 134. That misses 2×. The streams that still cause it have probably become bulk streams.

## Wrong guesses

- That larger quanta would save enough system calls to show. They only lengthened the round.
- That heads behind one bottleneck would share it. Rate × delay keeps any ratio of their rates, and one writer had 0.14 of the mean.
- That the latency of an interval with few unacked bytes is the base latency. The first interval of an overload looks like that,
  and its latency then doubled a greedy client's window for good.
- That a refused admission means overload. A hundred logs that each wrote 20 KB once held their admissions unused, and a frozen
  member was then found after 1 s. Unused admissions may now fill only half of the budget.

## An idle node stayed overloaded

A simulated standby never became ready, because its idle node skipped every round as overloaded. In one interval a stalled stream had held many bytes and few were acked, which gave a delay of four hours.
The overload signal is retained for that delay, and only an ack corrects it. The retention now ends after 3 s. `CreditBudgetTest.overloadOfAStalledStreamEndsOnAnIdleNode` covers it.

# An overloaded log stays a log

## Problem

Three changes had ended the collapse of 1,500 writers on one core. They were not measured apart.

| Commit | Change | Reason |
|---|---|---|
| 883aa9c | The leader probes a suspect before an early chain change | Writers replaced healthy nodes |
| be81912, 4848e7e | A loop without data accepts connections and answers probes | Both waited for a whole iteration of a saturated loop |
| 28acaec | Compiler threads run at niceness 10 | The optimizing compiler took 42% of the saturated core |

On 84c44ff that case stored 35 MB/s, with a least share of 0.69 and four rebuilds in 35 s. A second collapse appeared in the search
for the core's peak, with 60 writers and growing records. Single runs on one 8-core machine, 5 s per step:

| Offered, MB/s | 60 | 84 | 120 | 180 | 480 |
|---|---|---|---|---|---|
| 84c44ff: goodput, MB/s; least share | 49; 0.86 | 46; 0.74 | 26; 0.11 | 11; 0.00 | |
| Class from the acked rate | 55; 0.94 | 56; 0.71 | 59; 0.78 | 51; 0.58 | 51; 0.56 |

A log became a bulk stream after it had written 4 MiB at over 250 kB/s behind a backlog. Overload causes exactly that, so the logs left
their admission queue one by one and needed a file sync each. The 1,500 writers stayed just below that rate, and the simulated ones had
a buffer below the backlog threshold, so neither showed it.

## Options

| Option | Result |
|---|---|
| Classify by the bytes between two flushes | Not built: a blocked writer's next batch is as large as its backlog |
| Count acked instead of written bytes; 4 MiB above 8 or 4 MB/s, or 3 MiB above 4 MB/s | The row above is for 8 MB/s. But a simulated write of 5 MiB, acked at 10 MB/s, stayed a log |
| The same with 3 MiB above 2 MB/s | Kept. Overloaded logs whose share exceeds 2 MB/s still become bulk streams |

Two smaller changes:

- One client could queue twice the base latency, so the bound of 2× for the others held only by chance. The simulated disk case
  failed with 14.4 against 13.9 ms. The factor is now 1.75.
- An early suspicion of a silent member now also waits for the overload time if two members report overload. The four rebuilds
  were probably probes that waited for the core. The cost is a longer stall when a node freezes during overload, which was not measured.

A profile of one pinned node had no single large cost: 24% socket writes, 13% handling frames, 9% journal writes, 9% compiling,
8% first touches of cache memory and 7% collection.

## Result

609ee55 with these changes, JDK 17. Each of three machines ran this version and then a00744f. Steal time was 0.01 to 0.12 cores for
this version, and 0.04 to 0.85 for a00744f. Every tenth file was verified.

```sh
run-flow-control . DIRECTORY 4 1500 blocking 0 '20:100:0:taskset -acp 0-6 $PPID' '5:1000:0:$PIN 7' 25:1000:0 25:1000:0  # 8 cores
run-flow-control . DIRECTORY 4 60 blocking 0 '20:2000:0:taskset -acp 0-6 $PPID' '5:3000:0:$PIN 7' 10:5000:0 10:10000:0 10:40000:0
run-flow-control . DIRECTORY 4 20 blocking 64 15:300:500 3:300:0 10:300:0 10:300:2000 10:300:20000
run-flow-control . DIRECTORY 4 200 blocking 0 10:100:0 10:400:0 15:1000:0 15:5000:0  # 4 cores, disk limited to 60 MiB/s
```

| Case | This version | a00744f |
|---|---|---|
| 1,500 writers on one core: MB/s in the first 25 s | 55, 47, 48 | 15, 18, 14 |
| In the next 25 s | 26, 38, 36 | 18, 17, 16 |
| Least share in those phases | 0.87, 0.89, 0.84 | 0.69, 0.60, 0.78 |
| Rebuilds, all in the 5 s after pinning | 29, 0, 0 | 0, 0, 0 |
| 60 writers on one core: MB/s with 60 offered, which is the peak | 56, 58, 54 | 20, 27, 25 |
| With 120 offered | 54, 50, 48 | 22, 17, 19 |
| With 480 offered; least share | 45, 34, 33; 0.53, 0.56, 0.50 | 18, 22, 11; 0.16, 0.17, 0.04 |
| Rebuilds before the overload; during it | 9, 5, 9; 0 | 0; 8, 11, 13 |
| Disk that can store 21 MB/s, 2×: MB/s; least share | 20.6, 20.5, 20.3; 0.62, 0.56, 0.73 | 20.5 in all; 0.81, 0.83, 0.85 |
| 10× | 18.2, 18.1, 19.7; **0.25, 0.23**, 0.94 | 18.5, 18.4, 18.8; 0.80, 0.80, 0.79 |
| Rebuilds, all in the warm-up | 0, 13, 0 | 0, 0, 0 |
| p99 of 20 logs alone, ms | 2.7, 3.6, 2.8 | 3.2, 2.1, 8.0 |
| Beside a greedy client that offers 26 MB/s | 7.2, 8.4, 6.9 | 16, 8.4, 83 |
| 256 MB/s | 46, 43, 67 | 1,360, 506, 2,040 |

Goodput no longer collapses, but the target is missed in four ways, whose causes were not isolated:

- Goodput falls below 90% of the peak as a run continues. Full caches probably start rewrites on the same core.
- Shares under disk overload are less equal than on a00744f. Four heads share that disk, and their budgets probably converge too slowly.
- Cold or suddenly starved nodes are still replaced, which a00744f did not do. A probe's timeout can be as short as 4 ms.
- A greedy client raises the others' p99 by 2.3 to 24 times.

# With paced polls

Single runs on four cores of a busy host, on tmpfs, with standbys, [paced polls](poll-pacing.md) and eviction without rewrites. The first ran those changes only together.

```sh
run-flow-control . DIRECTORY 4 1500 blocking 0 '20:100:0:taskset -acp 0-2 $PPID' '5:1000:0:$PIN 3' 15:1000:0 15:1000:0 10:100:0 10:100:0
CHAINFS_METADATA_OPTS=-XX:TieredStopAtLevel=1 CLUSTER_OPTIONS="--metadata-nodes 1" \
  run-flow-control . DIRECTORY 4 20 blocking 64 25:300:1000 3:300:0 5:300:0 6:300:2000 6:300:20000
```

Goodput on one core no longer falls: 57, 59, 57 and 55 MB/s in the four long phases, with least shares of 0.83, 0.86, 0.73 and 0.63, and no rebuild. The backlog outlasted the run, so the recovery was not timed.

| p99 of 20 logs, ms | Alone | Beside 26 MB/s | Beside 256 MB/s offered; stored MB/s | Chain changes while cold |
|---|---|---|---|---|
| Without pacing | 2.7 | 10 | 108; 46 | 20 |
| With pacing | 3.0 | 12 | 68; 53 | 0 |

The greedy client still misses the bound of 2. Here it also shares its JVM and the four cores with the other logs, which no node can control.
With three metadata members and their optimizing compilers on those cores, the row was 31, 113 and 1,434.

A node that was paused for 200 of every 250 ms, beside 300 writers on saturated cores, was excluded after 3.6 s. No other node was blamed. The 20 s of an earlier test were not reproduced, and that rule is unchanged.

# One head took the others' share

## Problem

With [eviction](log-reads.md#evicting-under-overload), the least share of 400 overloaded writers fell to between 0.20 and 0.43. With `DRIVER_OPTIONS=-Dheads=true`, `run-flow-control` prints the shares by head.
The writers of one head were equal, but one of four heads gave its writers 2.5 times the mean and the others 0.4 to 0.6.

The first guess was that the budgets of heads converge too weakly. A trace refuted it: the fast head's rate times its latency exceeded its budget, and only half of its writers counted as backlogged.

A head's idle windows add up to four budgets. Above a budget of 800 KiB, each of its 100 streams had a larger idle window than the other members grant. Such a stream never exhausts the head's credit,
so it never waits for admission. Its bytes raise the measured rate, that raises the budget, and that the window. Eviction only raised the rate to this threshold.

## Fix

At a head, an idle window is at most the budget divided by the backlogged clients. `CreditAllocatorTest.idleWindowDoesNotExceedTheShareOfABackloggedClient` covers it.
Three alternating runs of that command on four cores of a busy host, with three phases each and no chain change:

| | Least share | MB/s |
|---|---|---|
| Before | 0.34, 0.29, 0.59; 0.48, 0.45, 0.53; 0.81, 0.32, 0.35 | 41 to 54 |
| After | 0.81, 0.83, 0.91; 0.87, 0.92, 0.92; 0.91, 0.81, 0.88 | 38 to 63 |

That is an overload of about three times. Ten times was run only in `OverloadScenarioTest`.

# A greedy client fills a shared disk

60 logs on 12 nodes and 32 cores had a p99 of about 3 ms. Another JVM's client offered 256 MB/s in 64 streams. Phases of 1.5 to 3 s alternated, on two machines.

| The client's budget at each head | Others' p99, ms | Stored; device writes, MB/s |
|---|---|---|
| Unchanged, which is its minimum of 128 KiB | 210, 95, 64, 23. 38, 48, 56 | 147; 695. 143; 541 |
| 32 KiB | 50, 42, 47, 9. 49, 42, 87 | 108; 449. 42; 359 |
| 12 KiB | 52, 61, 71, 31 | 37; 281 |

**A smaller budget was the wrong guess, and none was kept.** The time is in the disk: log writes took 2 to 3.5 ms instead of 0.5. The client's bytes are logged three times, copied by standbys and preceded by zeros,
which exceeds [what the disk sustains](background-throttle.md#fourth-pass-a-target-that-follows-the-tail). A window bounds a queue, but 12 heads with one packet each still keep the disk busy, and the bound of 2 needs it idle most of the time.

That takes a rate limit for backlogged logs, from the background share. It was not built, because a gateway with thousands of logs looks the same after a stall, and would never catch up if its normal load exceeded that share.
