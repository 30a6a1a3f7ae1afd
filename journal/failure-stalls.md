# Stalls after a failure

## Problem

A kill should stall a writer for at most 200 ms and a freeze for 1 s. The first runs took 459 ms and
1.58 s. All figures are from `bench wal` with default settings and JVMs that had run for under a minute.
"VM" is a local cluster on an 8-core virtual machine, and "host" one of 12 nodes on 32 cores that
other work shared, except at peak load. Unless stated, a node has about 15 chains.

## Where a kill's time goes

Slowest recovery of each run with `--prefill staggered`, in ms:

| Run | Detection | Stamp | Copy | Commit | Resend |
|---|---|---|---|---|---|
| VM, first version | 53 | 91 | 221 | 71 | 0 |
| VM, `-XDstringConcat=inline` | 44 | 134 | 257 | 71 | 0 |
| VM, also recovery classes in the class archive, two runs | 66, 43 | 336, 108 | 137, 322 | 19, 24 | 0 |
| Host, two runs | 69, 55 | 124, 79 | 149, 204 | 16, 14 | 0 |

The guess was that class loading and linking dominate. It was wrong: neither change gained more than
the noise, and three kills in one run stalled for 344, 354 and 315 ms, although hardly any class was
loaded in the second. Both stay because they cost nothing at run time. That version missed the target.
Not separated: the reconnection to the leader, the Raft log's syncs beside the copies on the one disk,
and the copy path running uncompiled. Three kills on the otherwise idle host stalled for 442, 287 and 354 ms,
with medians of 61 ms for detection, 43 for the stamp, 115 for the copy and 21 for the commit. Detection is
only the wait for the connection reset, so it is probably the kernel freeing the killed process's memory.

Copies were synced in steps of 512 KiB, to protect other writers' flushes. Steps of 4 MiB, alternately
on a VM:

| Longest stall | 512 KiB | 4 MiB |
|---|---|---|
| Nearly full 128 MiB blocks | 5.1, 5.1 s | 3.1, 4.2 s |
| Staggered 8 MiB blocks | 561, 498 ms | 610, 594 ms |

So at first only recovery copies of more than 16 MiB used the long step.

## Shortening the kill's stall

On tmpfs the stalls were almost the same, so the disk was not the cause. A wall-clock profile showed the
leader's event loop fully busy for 55 ms on 22 allocations, and the replacements' loops busy too, with no hot
spot: accepts, parsing, Raft and the copy all ran in the interpreter. A third of the recoveries were of empty
blocks that had been set up in advance.

One run of three kills per row, on the idle host, with `--writers 60 --prefill staggered --warmup 5s
--duration 4s --fault kill@1s --fault kill@2s --fault kill@3s`. Phases are median / maximum, in ms.

| Change, alone | Highest latencies | Detection | Stamp | Copy | Kept |
|---|---|---|---|---|---|
| None | 257, 264, 291 | 63 / 74 | 42 / 90 | 84 / 183 | |
| tmpfs | 241, 218, 216 | 54 / 64 | 36 / 106 | 52 / 118 | Diagnosis |
| Huge pages for heap and `malloc`: the kernel frees memory before it closes sockets | 245, 244, 217 | **27 / 40** | 42 / 94 | 74 / 134 | For the heap |
| The connection to the leader stays open | 311, 291, 332 | 81 / 93 | **32 / 37** | 96 / 199 | Yes |
| Servers compile a method after 8 calls, not 200 | 324, 249, 195 | 72 / 86 | 37 / 63 | **55** / 195 | Yes |
| 1 MiB ranges, an 8 MiB window and 4 MiB sync steps | 315, 237, 243 | 71 / 79 | 39 / 130 | **62 / 109** | Yes |
| Empty blocks recover 300 ms later | 313, 326, 365 | 86 / 105 | 33 / 88 | 75 / 234 | Yes, though no gain was visible alone |
| No deoptimization (`PerMethodTrapLimit=0`) | 301, 236, 326 | 65 / 100 | 38 / 76 | 66 / 179 | No |
| All kept changes | 203, 213, 176 | 44 / 59 | 23 / 44 | 73 / 126 | |

No change moves the total beyond the noise by itself. Spreading the replacements over distinct nodes was
added without a separate measurement. Alternating runs of the result:

| Version | Highest latencies, ms | Median |
|---|---|---|
| Before | 305, 301, 253; 401, 266, 241; 330, 266, 276 | 276 |
| After | 181, 144, 137; 196, 150, 198; **220**, 144, 184 | 181 |
| Later, with paced bulk writes; not alternated | **207**, 162, 170; **208**, 191, 160; **256**, 189, 180 | 189 |

A cluster's first kill missed 200 ms in four of six runs, and no later kill did.

Connecting speculatively at the first late ack was not built. It would lead by under 20 ms, and every disk
stall would make thousands of writers connect. Instead the leader permits idle connections up to 4,096
open files. The cost of the JVM options at peak load was not measured separately.

## When a silent member is blamed

A healthy but saturated VM (12 nodes, 1,000 writers) shows false blames. Rebuilds in one run on each of
two machines, where *T* is the ack timeout and *d* the latency of the first answer to a probe:

| Wait for the other answers | Slower machine | Faster machine |
|---|---|---|
| *T* + 4*d* | 161 | 1 |
| max(*T*, 4*d*), with *d* at least that node's longest recent pause | 346, 57 | |
| Adaptive *T* + 4*d*, with the same *d* (chosen) | 4 | 0, 0 |

The second row was meant to shorten freezes. It fed the overload with copies, and one run collapsed
to 98 flushes/s. It gained nothing either: detection took 522 ms against 534 ms.

Other cases with these changes:

| Case | Hardware | Result |
|---|---|---|
| Kill, nearly full 128 MiB blocks | Host | 2.13 s |
| Kill at 2,000 writers, 545 chains, no prefill | Host | 0.97 s |
| Settling after `slow-disk,delay=10ms`; after pauses of 45 ms in 50 | Host | 1.4, **2.1** s; 1.7, 1.6 s (1.5 s before the changes) |
| Lease recovery of 1, 200, 2,000 files | Host | 40, 87, 925 ms; 19, 87, 727 ms (19, 74, 598 ms before) |
| The same on a new cluster | VM | 56, 125, 2,057 ms |
| Kill, 30 writers, alternately before and after | Six separate machines | 651, 573, 643 ms; 532, 518, 631 ms |

No change aimed at the settling time or at lease recovery. Their earlier figures, below, are from a busier
fault sequence and from a VM. On separate 2-core machines the copy alone takes 410 to 520 ms, which
**misses the target** there.

## Other cases

Single runs, on versions before those changes.

| Case | Hardware | Longest stall or result |
|---|---|---|
| Freeze | Host | 676 ms: detection 522, stamp 24, copy 115, commit 11 |
| Freeze, with followers | VM | 1.44 s, 1.10 s; followers 1.11 s, 0.80 s |
| Open pipelines while the leader is killed; frozen | VM | 20 ms; 49 ms |
| Kill of one of 4 nodes at 2,000 writers, 1,500 chains | VM, saturated | 28.7 s, 20.7 s; no error |
| Kill at 2,000 writers, 500 chains; two nodes at once | Host, no prefill | 1.2 s; 1.9 s |
| Second kill after 100 ms | VM | 0.77 s |
| Loss of one of three racks | VM | 1.02 s |
| Kill 200 ms after the leader's | VM | 2.95 s, 1.26 s |
| Creates while the leader is killed; frozen | VM | 1.02 s; 1.53 s |
| Lease recovery of 1, 200, 2,000 files | VM | 38 ms, 296 ms, 3.7 s |
| Rolling restart of all nodes | VM | 414 ms, 239 ms, no error |

The README's plot, until 0.5.0, showed the last version on the host. The highest latencies were 212 and 336 ms
after the kills and 725 ms after the freeze, and 651 ms for followers. Latency settled 2.9 s after the
slow node began, although its chains had moved after 1.5 s, and 4.8 s after the periodic pauses began.

```sh
chainfs bench wal --directory D --writers 60 --prefill staggered --followers 6 --followed-writers 6 \
    --duration 21s --fault kill@2s --fault kill@4s --fault freeze@6s \
    --fault pause@9s,pause=45ms,period=50ms --fault pause@13s --plot docs/images/fault-latency.svg
```

On six separate 1-core storage machines with a 2 ms round trip, 12 writers and one metadata member:

| Fault on one node | Chains moved after | Highest latency | Readmitted after the fault's end |
|---|---|---|---|
| Disk limited to 100 operations/s | 1.7 s | 376 ms | 6 s |
| 50 ms of delay | 1.7 s | 346 ms | 11 s |
| 10% packet loss | 2.0 s | 831 ms | 27 s |
| One-way partition from the other storage nodes | 2.7 s | 2.4 s | 13 s |

The leader excluded the right node each time. The partition misses the 1 s target, because a writer
blames a broken link's downstream end first and needs a second attempt if the upstream end is cut off.
Replacing both ends at once would help only if the copy also stopped reading from them.

Probes therefore now report how long a member has heard no ping or pong from any peer, and the writer
blames the silent end of a broken link. In the simulator, each position and direction then recovers
within 1 s and keeps both healthy members. [separate-machines.md](separate-machines.md) confirms it.
