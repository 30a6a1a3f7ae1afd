# The main job on 48 and on 400 machines

## Questions

One host shares its disk and cores among all nodes, and its round trips take microseconds. It cannot answer these:

1. On 48 storage machines with 15 chains each: does the standby keep its stalls where round trips are real? Does early suspicion move healthy nodes?
   Which of a kill, a power loss, a freeze, a slow disk, a slow link, a lossy link, a one-way cut and the loss of a rack costs most? 48 is the least size of the separate shape.
2. Only then, on 400 with 2,000 writers: where does the time of a flush go at full size? Do the leader, the standbys and the tail hold when a rack of 20 and the leader fail?
3. On 400 machines, a fifth of the nodes was excluded at any time, and each log moved once a minute. On 48 again: do these exclusions shorten the tail or lengthen it? A shared host has no slower machines.

## Method

[run-separate-machines](programs/run-separate-machines) runs on every machine, with the plan for [48](programs/separate-machines-48.json) or [400](programs/separate-machines-400.json),
and [summarize-separate-machines](programs/summarize-separate-machines) reads its output. Each run has a new cluster with TLS, default settings and the systemd units' heaps. BookKeeper 4.18.2 has its defaults, no TLS,
one client per writer and no prefill. Its stream writer failed, so it ran without streams. Beside the load, each machine times a TCP echo to the next one, and reads its counters of CPU time.

Storage machines have 2 virtual cores, drivers 4, and metadata members 4, or 8 in the large run. Their hosts have other tenants, their speeds differ by up to a factor of 2, and their traffic passes through
user-space tunnels on their own cores. Above 256 machines, a tunnel that was idle for 30 s delays its next packet. So ratios mean more than milliseconds.

## Where the time goes at full size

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
