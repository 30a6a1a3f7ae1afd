# Fault test

## Problem

The fault test must record and check 400,000 flushes per second for 30 minutes, and partition nodes
on one host without privileges or switches in the product.

## Decisions

The rejected options were estimated, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Recording flushes | One event per call and return: 1.4 billion events through one lock. | Writers update counters, which become one event just before another event of the same file or a node outage. No check depends on a finer order. A 2-minute run had 912,290 flushes in a history of 188,266 events. |
| Checking bytes | The reader compares them. It does not know where a lease ended, and a saved history would hold only its verdict. | The reader records a range and its CRC32C. The checker regenerates the content from the leases. |
| Linearizability | A search over the complete history, whose memory grows with the run. | An incremental search that keeps only the reachable configurations. Four clients share a directory and leave it after a call with an unknown outcome, so at most four calls are pending. |
| Partitions | Firewall rules need root. A plain proxy per node cannot tell who is calling, so it cannot block a node's outgoing connections. | A proxy per node that reads the caller's name from the HELLO frame. |
| Corruption | Any node. Damage stays undetected until it is read, so three rounds could destroy three copies. | One fixed storage node, which counts toward every round's limit of two. |

## Planted bugs

Each bug was patched into a copy of the sources, and ran with
`chaos --duration 120s --fault-duration 3s --writers 30 --log-size 1MiB --seed 1` on a heavily loaded
host. Each result is from one run, so it is not a detection rate.

| Bug | Patch | Found by | First violation after |
|---|---|---|---|
| Ack before sync | `ChainStream` acks the received length. | Not found in 120 s with 35 faults, three of them cluster restarts. | |
| Ack with two members | The middle member ignores the tail after its first ack. | P5: bytes written and flushed while four of six nodes were stopped. | 12 s |
| Fence lost on restart | The recovery stamp stays in memory. | Progress: reads of a closed file failed with no valid replica. | 66 s, of which 60 s is the read timeout |
| Stale replica accepted | `ReplicaTable.getTrusted` skips the stamp comparison. | P6: former members answered under old stamps. | 12 s |
| Absent replica treated as empty | Length and fence requests return 0. | P5: replicas answered an auditor with length 0 for a block with flushed bytes. | 9 s |
| Flush before the pipeline commit | Acks of a pending pipeline complete flushes. | P2: early EOF. P1: a file closed 6,981 bytes below a flush. | 1 s |

Ack before sync needs a power loss. SIGKILL keeps the page cache, so bytes are lost only if all three
members die between the ack and their journal writes. The simulator and `--uri` runs on machines that
lose power have to cover it.

The lost fence did not violate P3, as one might expect: a restart also ends the old writer's stream, and
its lease epoch prevents a new pipeline. Instead, the cluster was killed just after a recovery had closed
a file. All three replicas returned below the block's stamp and were invalidated.

## Runs without a planted bug

None of these found a violation.

| Seed | Duration | Storage nodes | Log writers | Faults | Flushes |
|---|---|---|---|---|---|
| 2063917240 | 40 s | 6 | 50 | 7, from all kinds | 144,412 |
| 1526833309 | 120 s | 6 | 40 | 29, from all kinds | 392,561 |
| 45827657 | 70 s | 4 | 30 | 76 partitions and pauses | 133,644 |
| 865439682 | 120 s | 5 | 60 | 30 kills, wipes, rollbacks and corruptions | 912,290 |
| 1807250171 | 100 s | 3 | 20 | 28, from all kinds | 84,487 |
| 1002255720 | 120 s | 6 | 30 | 16 of up to 15 s, with five metadata members | 595,606 |
| 1503202835 | 60 s | 6 | 200, at 10 ms | 8, from all kinds | 468,864 |
| 348214268 | 60 s | 4 | 5, and 16 contended files | 7 kills and cluster restarts | 9,200 |
| 627817743 | 15 min | 6 | 2,000, at 100 ms | 95, from all kinds but partitions | 13,590,510 |
| 75034410 | 30 min | 6 | 2,000, at 50 ms | 101, likewise | 60,490,663 |
| 1660490167 | 30 min | 6 | 400, at 20 ms | 208, from all kinds | 27,714,451 |
| 881358631 | 30 min | 6 | 2,000, at 50 ms | 80, without partitions, on `4dc3deb` | 60,639,350 |
| 1906492095 | 30 min | 6 | 2,000, at 50 ms | 63, without partitions, on `b6b6f02` | 60,569,322 |
| 214336643 | 30 min | 6 | 2,000, at 50 ms | 70, without partitions, on `c83384d` | 62,971,304 |
| 416477139 | 20 min | 6 | 400, at 20 ms | 116, from all kinds, on `c83384d` | 18,184,810 |
| 2038039137 | 12 min | 6 | 300, at 20 ms | 63, from all kinds, on `84c44ff` | 6,741,596 |
| 147901280 | 30 min | 6 | 400, at 20 ms | 149, from all kinds, on `d64819e` | 23,475,421 |

The long runs used 8-core virtual machines, hence the longer intervals. Their limit of 20,000 open files
excludes partitions with 2,000 writers. A run with partitions and 1,000 writers (seed 1411476866, `96ef658`) failed after
3 minutes, because the test's own process reached that limit during an outage. Its estimate of 15 descriptors per writer is
too low, probably by the probes' connections, and is not corrected. P1 to P7 had no violation in that run.

In one run, a metadata member with a corrupted RocksDB table exited with `CorruptStateException`
instead of rejoining by itself. It caught up after the test emptied its directory.

## A mistake in the test

The first run with the two-member bug failed for an unrelated reason. A client that has never reached
a metadata member gives up after 3 s by design, and two clients made their first call during a cluster
restart. Every client now makes one call before the first fault. The check is unchanged, and the table
above shows the run after this correction.
