# Runs on separate machines

One host cannot show scale-out, real partitions or ratios on separate disks. These runs used virtual
machines (AMD EPYC, 4 GiB per core, one virtual disk each) with a 2 ms round trip. Their traffic passes
through user-space tunnels on their own cores, and their speeds differ by up to a factor of 2, so ratios
mean more than rates. Storage machines have 2 cores. Blocks are 8 MiB, and the JVM is Java 25.

## Deployment

The code blocks of `docs/deployment.md` ran with only the host names replaced: the tarball, TLS, Java 17,
three metadata and four storage machines. Step 5 printed one leader, four healthy nodes, `hello` and `OK`.

- The machines had no SSH server and did not run systemd. So `scp` and `systemctl --now` were **not
  exercised**. `systemctl enable` and `systemd-analyze verify` accepted the units, and the servers ran
  as in the variant without systemd.
- The metadata service's `-Xms8g` failed on 8 GiB machines, which are below the stated minimum. The
  page now gives the minimum as a total, and names the symptom.

## Slow and partitioned nodes

Six storage machines, `bench wal --writers 30 --prefill staggered --roll-interval 20s --duration 350s`,
so about 15 chains per node and, after the first roll, blocks of up to 1.2 MB. Each fault lasted 6 to
8 s, and times include up to 0.3 s for applying it. No writer saw an error, and all 761 MB verified.

| Fault on one node | Highest latency | Last chain moved after |
|---|---|---|
| Disk limited to 100 operations/s, twice | 307, 231 ms | 1.5 s; latency normal after 1.4, 1.1 s |
| 50 ms of delay, twice | 336, 276 ms | 1.5, 1.4 s |
| Two-way partition from all machines, twice | 684, 631 ms | 0.8, 0.9 s |
| One-way: cannot send to storage nodes | 684 ms | 1.5 s |
| One-way: cannot receive from storage nodes | 647 ms | 1.5 s |
| One-way: cannot send at all | 725 ms | |
| One-way: cannot receive from the clients | 598 ms | |
| 10% packet loss | **2,621 ms** | Never excluded |

The one-way partition took 2.4 s before probes reported a member's silence. A twelfth fault hit a node
without chains.

Packet loss exposed a flaw. A node without a current fault had been excluded for syncs of 7 ms against
0.5 ms, and six nodes allow one exclusion. So the lossy node, at 171 ms, stayed, and writers replaced its
healthy downstream neighbors in turn. At the cap, a node that is four times slower than an excluded one
now displaces it; only a simulated test covers that. With the cap free, two more runs with 10% loss
excluded the right node after 3.7 and 2.5 s. Their highest latencies were 877 and 1,360 ms, and 4 and 7
chains first replaced a healthy downstream neighbor.

## Scale-out

The same 48 storage machines ran as four clusters of 12, two of 24 and one of 48, so that their unequal
speeds cancel; linear scaling gives equal totals. Twelve 4-core drivers ran `bench wal --start-at T
--warmup 8s --duration 8s`, each with `--mode async --writers 400`, with `--stream-writers 4
--stream-size 128MiB` (which also reads each file back), or with `--stream-readers 4 --stream-size 64MiB`.
The clusters shared three 4-core metadata machines. Runs are in order, so the first has cold JVMs.
Storage machines were 73 to 89% busy, and under 30% during reads, which the drivers probably limit.

| Total of all clusters | 4 × 12 | 2 × 24 | 1 × 48 | Median, 48 against 12 |
|---|---|---|---|---|
| Thousand flushes/s | 191, 288, 278 | 202, 213, 213 | 177, 186, 196 | **67%** |
| The same with `placement.fanout=2` | | | 184, 224, 237 | 81% |
| Median driver's p99, ms | 165, 58, 54 | 86, 73, 73 | 96, 94, 78 | |
| Stream writes, MB/s | 1,307, 1,442, 1,465 | 1,393, 1,633, 1,613 | 1,324, 1,638, 1,586 | 110% |
| Stream reads, MB/s | 4,200 | 4,546 | 4,588 | 109% |

**Flushes miss 85% of linear.** A node has 2, 3 and 4 downstream neighbors at these sizes, so each
connection batches fewer packets, and packets are what the tunnels charge for. The fanout explains 14 of
the 33 points and does not grow beyond 4. The rest was not separated; the clusters of 12 also moved
some 300 chains per run off slow machines. The default stays 4, because 2 halves the sources of a repair.

Twice the writers (9,600, or 1.9 million records/s) overloaded the 48 machines: 56,000 flushes/s with
1,480 rebuilds while the JVMs were cold, then 174,000 with 687. There was no error.

Repair of one killed node, about 3 GB, with `repair.delay=0s`, no other load, and three kills per cluster:

| Machines | MB/s, median (range) | Timed by |
|---|---|---|
| 12 | 373 (300 to 477) | The backlog gauge, which has a resolution of 1 s |
| 24 | 941 (750 to 1,063) | The same |
| 46 | 779 (639 to 829) | The kill and the last repaired replica |
| 46, `placement.policy=random` | 1,107 (997 to 1,267) | The same |

**Repair misses 85% too** (54% from 12 to 46). With copysets a node's blocks are on about 16 peers, so
the rate stops growing near 24 machines. Repairs of 3 to 4 s include their start and tail, which
understates the larger sizes, but the machines' disks held no more. A first measurement on 48 machines was
discarded, because its count included 9,600 tiny blocks.

## 400 nodes on 48 machines

Each machine ran 8 or 9 nodes (256 MiB heap, no optimizing compiler, 64 MiB journal, 32 MiB buffer).
2,000 writers with staggered prefill ran for 70 s beside `chaos --uri` with 50 writers. After about
25 s, two machines with 16 nodes were destroyed at once.

- **Nothing was lost.** No writer saw an error, and 18.5 GB of logs and 3.2 GB of closed files
  verified. The history of 103,510 events had no violation.
- Of the closed files' 384 blocks, 46 became under-replicated and none missing. `fsck` was clean within
  50 s, with `repair.delay=30s`.
- About 290 chains were rebuilt, and the highest latency was 7.4 s.
- The machines were 94% busy before the fault. They took 400,000 records/s, but in only 23,600 flushes/s,
  at p50 133 ms and p99 1.0 s. About 1,800 further rebuilds, half of them during the prefill, replaced nodes
  that only waited for a core. So this run shows safety, not the latency of 400 machines.

In a rehearsal with 50 nodes on six machines, a writer needed six attempts after one machine froze. A
replacement could be another node of the same machine, so replacements now avoid a suspect's host.

## Peers

`bench compare --target ...` on six storage machines, three 2-core metadata machines and an 8-core driver.
The systems alternated for three rounds; cells are median (range). At 30 writers BookKeeper ran with
`journalFlushWhenQueueEmpty=true`.

| Workload | ChainFS | BookKeeper | HDFS |
|---|---|---|---|
| 30 writers, p50 ms | 10.6 (10.2–13.3) | **8.3** (7.8–8.8) | 17.0 (15.4–18.7) |
| 30 writers, p99 ms | 26 (20–67) | 25 (20–28) | 41 (33–42) |
| Creates/s | 1,255 (1,222–1,301) | | 277 (245–307) |
| Stats/s | 7,411 (5,954–11,131) | | **14,080** (7,759–15,765) |
| Small reads/s | 6,599 (6,106–7,137) | | 5,348 (3,754–6,026) |
| 1,000 writers, thousand flushes/s | 39.9 (**1.6**–42.8) | **47.4** (43.9–53.0) | 2.6 (1.9–2.7) |
| 1,000 writers, p99 ms | 165 (146–**9,568**) | **144** (142–210) | 8,716 (7,176–11,141) |
| Write 1 GiB, MB/s | 103 (93–114) | | 24 (18–25) |
| Read 1 GiB, MB/s | 156 (146–172) | | 43, 46; the third run was stopped by mistake |

BookKeeper is slightly ahead on this network. A chain has three round trips in sequence where
BookKeeper has one, and the peers share one client, which batches their packets.

**ChainFS's first round at 1,000 writers collapsed**, without errors. With cold JVMs, one machine paused for
over 2 s and was excluded. Its 500 chains moved at once, and the copies overloaded the other five, which
writers then blamed too: 899 rebuilds. [recovery-bursts.md](recovery-bursts.md) has the fix.

## Cold starts at 1,000 writers

The guess that early compilation caused the collapse was wrong. Alternately, on new clusters:

| Version | p99, ms | Rebuilds |
|---|---|---|
| Before the changes in [failure-stalls.md](failure-stalls.md) | 4,751, 108, 71 | 643, 56, 0 |
| After | 94, 96, 68 | 84, 2, 0 |
| After, with default compilation thresholds on storage nodes | 4,063, 82, 77 | 616, 17, 0 |

Both bad runs had an exclusion. During the collapse, the leader also logged nine replicas as damaged,
but no storage node logged damage. A node reports an absent survivor the same way, so the likely cause is a
late `OpenStream` for a replica that was already replaced and deleted. This was not reproduced.

# After the redesigns

The same kind of machines, with Java 17 and default settings. Unless stated otherwise there are six 2-core storage
machines, three 4-core metadata machines and an 8-core driver. Windows of 5 to 30 s show no long-term disk effects.
Cells list every run in order. No ChainFS writer saw an error, and every byte that was read back verified.

## BookKeeper in both client topologies

b8e498b without TLS, `bench compare --target ... --workload 'wal --writers 1000 --warmup 8s --duration 12s'`.

| System | Thousand flushes/s | p50, ms | p99, ms |
|---|---|---|---|
| ChainFS, own clients | 52.9, 53.2, 51.2 | 28, 29, 30 | 89, 68, 86 |
| BookKeeper, own clients | 13.0, 11.1, failed | 118, 143 | 387, 569 |
| BookKeeper, shared client | 43.3, 32.1, 41.0 | 36, 48, 38 | 170, 434, 142 |

With own clients on both sides ChainFS has four times the rate at a fifth of the p99, which meets T20. Against the
shared client it has 1.3 times the rate. It had no rebuild, and its cold first round no longer collapses. In BookKeeper's
failed run all writers got `BKNotEnoughBookiesException` during the warm-up. The cause was not examined, and may lie in the setup.

## Scale-out still misses

The earlier method, without TLS, on 8effaae with the change of 5d3d03b. Each of the 48 machines ran one node of a
small cluster and one of the large one, and the load alternated between them.

| Total of all clusters | 4 × 12 | 1 × 48 |
|---|---|---|
| Thousand flushes/s | 225, 276, 289 | 177, 237, 178: **79%, 86%, 62%** |
| Median driver's p99, ms | 89, 59, 56 | 187, 72, 140 |
| Rebuilds, all without an injected fault | 134, 298, 23 | 140, 0, 921 |

The one large run without an exclusion reached the target. In the others, the leader excluded four machines whose shortest
round trips were 10 to 26 ms against medians of 2 to 4, and one link. One of those machines was also excluded three
times by its small cluster, so it probably was slow. Whether the slow machines or the moves cost the
throughput was not separated; a control run with `slow.node.max.percent=0` would do that. One suspect is
that replacements ignore the rings, so moved chains use links that batch almost nothing.

Two nodes were also excluded for 10 s while the cluster was idle, for syncs of 3 ms against 1.2. That moved nothing.

## A kill and a slow disk, with TLS

b8e498b, `bench wal --writers 60 --prefill staggered --roll-interval 0s`, with six faults on different machines in one run.
Blocks were filled uniformly up to 8 MiB, the default for logs. Only the faulty nodes were excluded.

| Fault | Highest latency, ms | Excluded after, s | Within twice the normal latency after, s |
|---|---|---|---|
| SIGKILL | **1,294, 1,597, 1,130** | | 1.7, 1.6, 1.2 |
| Disk limited to 100 operations/s | 537, 403, 303 | 1.2, 1.0, 3.1 | **2.4, 2.1, 4.4** |

Both miss their targets of 250 ms and 1 s. The slowest rebuild spent 1,412 of 1,575 ms copying. A node had 30 or more
chains, so a kill copies at least 125 MB through tunnels that carry about 80 MB/s per machine.

With 1,000 writers and 5d3d03b's change, all six disks were limited from 434–647 MB/s to 60 MiB/s, twice what the logs need.
Over 30 s p99 was 109 ms, against 102 ms in the 12 s run before it, with 44,000 flushes/s and no rebuild.
Two more runs with ec2707c on other machines gave **239** and 93 ms, against 85. In the first a link was excluded, and 337 chains
moved. So p99 stayed within twice its normal value in two of three runs.

## Overload, with TLS

[`Overload.java`](programs/Overload.java) ran 1,000 writers for 12 s and read back every tenth file. The peak was about 165 MB/s.
A share is a writer's goodput divided by the mean.

| Offered | Version | Goodput, MB/s | Least share | Rebuilds |
|---|---|---|---|---|
| 300 MB/s | b8e498b | 132 | 0.70 | **46** |
| | With 5d3d03b's change | 110 (cold JVMs), 151, 165 | 0.79, 0.81, 0.71 | 0, 0, 0 |
| 1,500 MB/s | b8e498b | 154 | 0.58 | 0 |
| | With 5d3d03b's change | 148, 165, 153 | 0.74, 0.78, 0.67 | 0, 0, 0 |

The 46 came from one excluded link; [slow-node-detection.md](slow-node-detection.md#overload) has the cause.

**A greedy client still hurts.** Its 64 streams wrote 200 MB/s beside 20 logs, whose p50 rose from 12 to 60, 63 and 135 ms
and whose p99 rose from 22, 24 and 24 to **170, 175 and 799 ms**. One link was excluded, but no chain was rebuilt. The client
ran on the logs' machine, but the guess that their shared tunnel was the cause proved wrong. From its own machine
(ec2707c, 111 to 141 MB/s) it raised the p99 of 30 logs from 32, 27 and 22 to **237, 766 and 381 ms**, and one excluded link moved
29 chains. Their p50 alone was 15.7, 12.6 and 10.9 ms. Bulk bytes probably queue in the storage machines' tunnels, because
nodes schedule their disks but not their network.

**A cold start with TLS is slow.** In seconds 4 to 12 of a new cluster's first load, 1,000 writers got 8,000 flushes/s at a p99 of
2.9 s, without a rebuild. A second cluster, with ec2707c, gave 12,000 and 0.8 s.

## Four nodes on one core

Defect E3's setup still fails. Each run had its own 4-core machine, on which 1,000 writers offered 200 MB/s to four cold nodes
for 30 to 50 s. Five runs had 5d3d03b's change and five did not, which made no clear difference to these figures.

| Variant | Goodput, MB/s | Least share | Rebuilds on the writers' own suspicion |
|---|---|---|---|
| No TLS, `bench wal` | Not recorded | Not recorded | 0 to 327, most for "no progress for 15 s" |
| TLS, pipelines opened beforehand | 6 to 13 | 0 to 0.68 | 5 to 347, most for "no answer to a ping" |
| TLS, pipelines opened under the load | 4 to 18 | 0, **also for the median writer** | 0 to 17 |

Pings between nodes took up to 10 s, so credit allows far longer queues than such nodes can serve. Its budget is in
bytes and does not follow the service rate. The likely cause of the last row is that handshakes wait behind open streams.
