# Load generator

**Problem.** The main job is 400,000 flushes/s, and the driver shares its cores with the servers. Its
own cost and delays appear in every result, and it must treat the peers like ChainFS.

## Design

| Concern | Choice | Rejected, without measuring |
|---|---|---|
| Schedule | Due time and size are pure functions of the record index, so a backlog needs no memory and followers can compute latency | A queue of due records, which grows during a stall |
| Content | Each 8-byte word is a hash of path and offset | Copying from a random table, which repeats and can hide misplaced bytes |
| Recording | Histograms and a timeline per writer, merged at the end | A shared recorder: contention, and no per-writer p99 |
| Async batches | Started by pacing threads only | Starting in the completion callback: a full window would block the event loop |

## Measurements

All figures are from a 32-core virtual machine that was also running builds (load average 13 to 39), so
tail latencies were noise. On one thread, content is generated at 5.7–6.2 GB/s in 300-byte records and
7.8–9.3 GB/s in 256 KiB chunks, and verified at 4.5–5.8 and 5.8–8.2 GB/s.

2,000 writers against a backend that does nothing, 3 s per run, the two async versions alternating:

| Driver | CPU per flush (µs) | p50 (ms) |
|---|---|---|
| Async, waking at each due time | 5.0, 4.5, 5.2 | 0.08, 0.19, 0.09 |
| Async, sleeping at least 200 µs (chosen) | 3.8, 4.1, 3.8 | 0.25, 0.30, 0.19 |
| Virtual threads, Java 25, one run | 24 | 0.26 |
| Platform threads, one run each on Java 25 and 17 | 29, 34 | 0.19, 0.53 |

The minimum sleep shrinks with the number of writers per thread, so it hardly affects light loads. It
also spares the client's event loop the wake-up call after a late flush.

With a thread per writer, sleeping and waking alone took 8 to 12 cores. Platform threads reached only
288,000 and 348,000 flushes/s, at a p99 of 737 and 97 ms, after warm-ups of 2 and 4 s. The timeline
of a run without warm-up showed a start-up backlog of 2.3 s. After it, the worst writer was still 4 to
30 ms late per 100 ms, against 1 to 3 ms in async mode. Blocking results include this cost for every system.

## Mistakes that would have favored ChainFS

- The first peer driver appended ChainFS's class path to the peer's. With two Netty versions present,
  BookKeeper logged one warning and did not use epoll. The driver now adds only its own libraries.
- The HDFS client had no log4j configuration, and log4j's default level is DEBUG. It is now WARN.

## Sustained runs and device bytes

Windows of 10 to 20 s hid a collapse that starts after 20 to 40 s, so the default measurement is now 120 s.

Device bytes were first summed from `write_bytes` in each server's `/proc/PID/io`, to exclude other programs. That gave
1.85 bytes per replica byte in a run where the device counted 1.07: the kernel charges a whole large folio for each small
buffered write, probably those of the Raft logs. The report now uses the block devices' own counters.
