# Shards, and what limits a flush

## Design

`SocketRelay` and the bulk socket threads moved frames between threads, at two handoffs per packet. A shard instead owns
its sockets and its log. The block ID selects the shard, so a connection moves once, at `HELLO`. A port per shard
would avoid even that, but changes every firewall rule. Calls may arrive at any shard, so the leader needs no routing.
The gain of several shards on a large machine has not been measured; 12 local nodes on 32 cores have one each.

## The floor

The prototype is a three-node chain with group commit, and without checksums, replicas or metadata. Both ran on one
32-core virtual machine with 12 nodes. The prototype's figures are single runs of 8 s on JDK 25. The product's are medians of
one to three 1 s phases on JDK 17, just after b53802b. CPU time is the whole host's.

| Writers | Prototype: 1,000 flushes/s, p50, CPU per flush | Product |
|---|---|---|
| 2,000 blocking | 204, 14.8 ms, 62 µs | 199, 15.2 ms, 118 µs |
| 2,000 asynchronous | 371, 1.7 ms, 43 µs | 319, 6.1 ms, 67 µs |
| 240 blocking | 48, 1.4 ms, 190 µs | 48, 1.7 ms, 243 µs |

The guess was that a thinner path would reach 330,000 blocking flushes/s. **The prototype does not**, although it leaves
19 cores idle: woken threads wait in run queues beside idle cores. Why the guest's scheduler does that was not established.
The remaining headroom is CPU time, not rate.

The budget that follows from the prototype, and the product at eeabb58, in µs per blocking flush:

| Stage | Budget | Product |
|---|---|---|
| Blocking and waking the caller | 19 (62 − 43) | 53 with the client's loop and the generator |
| Client loop, three node loops, three log threads | 43 | 44 on the servers |

In a profile of one node, `send` had 25% of the samples, `pwrite` 11%, `recv` 6%, `epoll` 5% and all Java code 26%. No
Java method had over 4%. So forwarding and logging the received buffer itself was not built: copying 300 bytes
does not show. A flush still has ten user-space copies (two in the client, two forwards, three logs, three caches), and
eight handoffs, of which four are in sequence, because the three log writes overlap. Allocation per packet was not measured.

## Batching

`programs/pacing-phases.patch` switches variants every second within one run. Cells are 1,000 flushes/s and µs of CPU
per flush, or p50. Differences under about 10% are not resolved.

| Variant | 2,000 blocking | 2,000 asynchronous | 240 writers | Decision |
|---|---|---|---|---|
| None | 199, 118 | 319, 67 | 1.65 ms, 243 | |
| Nodes run tasks and writes after every 12 socket reads | 212, 103 | 340, 63 | 1.68 ms, 254 | Kept for all loops, with 16 |
| The same on clients | 214, 108 | 228, 132 (one phase) | 1.66 ms, 240 | |
| 1 ms between syncs | 202, 115 | 322, 66 | 2.07 ms, 236 | Dropped |
| 2 ms between syncs | 226, 102 | 309, 69 | 2.68 ms, 209 | Dropped: with bounded batches, 225 against 226 |
| Node loops poll every 300 µs | 205, 110 | 273, 69 | 2.67 ms | Dropped |
| Node loops spin for 200 µs | 205, 125 | 350, 65 | 1.52 ms, 354 | Dropped |

## Bulk transfers on the shard's loop

Deleting the bulk threads had a cost that was found late: beside two bulk writers and two readers, the main job fell to
55,000 flushes/s at a p99 of 2.9 s, while the readers got 3.2 GB/s. Netty keeps writing to a socket for as long as the peer
drains it. Now a connection writes 256 KiB per iteration, and `BulkReadPacer` slows bulk reads as packets become frequent.
The two were not timed separately. The volume's own limit on bulk reads alone gave 113,000 at 175 ms.

| Bulk read limit per node | 1,000 flushes/s | Median phase's p99 |
|---|---|---|
| A quarter of the default | 165 | 42 ms |
| The default | 157 | 48 ms |
| Four times the default | 149 | 51 ms |

That whole run of 26 s had a p99 of 58 ms, with bulk writes of 122 MB/s and reads of 589 MB/s. Alone, 16 s gave 223,000 at 40 ms.

## Separate machines

Six storage machines with 2 cores and one driver, behind user-space tunnels. An idle TCP round trip took 2.0 to 3.5 ms.
Runs lasted 5 to 8 s.

| 30 writers, p50 from the due time | Every 5 ms | Every 20 ms |
|---|---|---|
| Prototype | 10.1 ms | 7.4 ms |
| e5083e0 | 10.3 ms | 7.1 ms |
| Chain | 10.6, 10.5, 11.5 ms | 6.4 ms |
| Fan-out | 3.7, 3.4, 4.2 ms | |

**The 10.6 ms contain no overhead to remove.** The flush call takes 6.5 ms, which is three round trips. That exceeds the
5 ms between records, so a record first waits half a call for the previous flush.

With 1,000 writers the rate was 56,000 to 62,000 flushes/s, against 55,000 in one run of e5083e0. TLS gave 43,000 and 45,000
once warm, **26% less**. Buffer allocation and the channel pipeline showed in its profile, so `TlsRecordLayer` now encrypts
in reused buffers. That was not repeated on these machines, so its own gain is unknown. On one 32-core host at 5d98cda,
2,000 blocking writers alternately reached 160 (with 2.5 cores of steal time), 198 and 215 thousand flushes/s without TLS,
and 170, 182 and 210 thousand with it. In the last two rounds TLS cost 8% and 2% of the rate, and 15% and 9% more CPU per flush.

## Warm-up

A class archive does not link lambdas or compile, and deployments have none by default. `WarmUp` runs real chains, a
rebuild and both kinds of copy on temporary stores while the log is replayed. Using the node's own store would need no
temporary directory, but would put invented replica IDs into real state. With 12 nodes formatting one disk at once, it
takes 2.5 s and adds 1.1 s to `cluster start`. The gain, in the table below, is modest: the optimizing compiler still runs
under load, and that run's client is cold too.

## Against e5083e0

Three alternating runs on a separate 32-core machine, 12 nodes, windows of 2 to 8 s. Cells are 1,000 flushes/s and p99 in ms.

| Workload | e5083e0 | 5d98cda |
|---|---|---|
| 60 writers, a new cluster's first 2 s | p99 25, 29, 26 | 23, 18, 19 |
| 60 writers | p99 3.9, 3.7, 3.1 | 4.0, 3.4, 4.2 |
| 500 writers | p99 21, 22, 19 | 22, 20, 22 |
| 2,000 asynchronous writers | 364, 368, 361 at 34, 26, 27 | 351, 362, 373 at 39, 31, 27 |

**The undisturbed flush is no faster or cheaper than before.** The 7% of bounded batches does not show here.
