# Slow-node detection

## Problem

A node that is 10 times slower must leave its chains within 2 s, and an intermittently slow one within
10 s, yet ten healthy minutes must evict nobody. The leader decides, because it sees all nodes and one
decision then serves all writers. The first attempts ran in `SlowNodeTest`, on 12 simulated nodes.

## Heartbeats instead of timings in acks

The starting design put each member's disk and forwarding time into every ack, for the writer to judge.
That was not built, so these are reasons, not measurements:

- A writer sees three nodes. It cannot tell one slow member from two fast ones, or learn how often
  healthy nodes are outliers, which the attempts below show to be essential.
- The cap on excluded nodes, placement and readmission need one decision. 500 writers that each judge
  the same node have 500 chances of a false eviction.
- Acks are cumulative and on the flush path. Timings would add clock reads and bytes to 1.2 million
  acks per second, against 48 heartbeats per second on 12 nodes.

The costs are a decision after about 1 s instead of a few flushes, none during an election, and no
view of a client's own link. Writers still diagnose complete stalls themselves.

## Attempts

1. **A score with a fixed threshold.** Outlier samples add to it, and normal ones subtract 15% of their
   duration. It failed both ways. With independent latency spikes in 3% of every node's heartbeats it
   evicted 9 healthy nodes in 10 minutes, and it did not find a node that paused every 2 s within 10 s.
   The wrong guess was that a guard on the median score would cover noise. It covers only heavy noise;
   at 3% each score is a random walk with almost no drift, and some node reaches the threshold.
2. **Threshold and decay that grow with the peers' outlier rate** (chosen). Five spikes in 40 samples
   are strong evidence in a quiet cluster and none in a noisy one, so no fixed threshold serves both.
   The base decay is 10%. There are no evictions in 10 minutes each at 1%, 3%, 10% and 30% spikes, and
   the pausing node is found within 10 s. A run of consecutive outliers keeps the base threshold, so
   that noise adds little delay for a node that is constantly slow.

## Blaming a link's end

A round trip involves two nodes. In a single chain with a slow middle, every measured link is slow, so
there is neither a baseline nor a way to tell the ends apart. A node is therefore an outlier only if
most of its links to at least two peers are slow; a node with slow links pings more peers; and idle
nodes supply a baseline. A remembered baseline was rejected, because a slowdown of all nodes would
then evict some. One node is evicted per evaluation, since that may explain its neighbors' links.

## What real processes showed

Single runs of `bench wal --prefill staggered` with 15 chains per node, on local clusters of 8 or 12
nodes on 8-core virtual machines. Times run from the fault until the chains have moved.

| `--fault` | Before | After | Change |
|---|---|---|---|
| `pause@2s,pause=45ms,period=50ms` | 8 s | 2 s | The 50 ms pause timer ran in phase with the fault. It now runs every 4 ms on a busy node, and pings have random intervals. |
| `pause@2s,pause=10ms,period=20ms` | 5 s | 1.8 s | The same timer. The node was readmitted 11 s after the fault ended. |
| `pause@2s` (100 ms per second) | Not in 14 s; 13 s with the new timer | 5 s | About a tenth of healthy sync samples were outliers, which raised the one threshold. Each measurement now has its own score. |
| `pause@2s,count=` all nodes | No eviction | No eviction | |
| `freeze-client@2s,duration=3s` | | No eviction | |

With all changes, 200 writers on 8 nodes ran for 6 healthy minutes without a rebuild. Ten minutes at peak
load were not run.

Three more changes were not measured separately:

- The peers' outlier rate started at 0 and took a minute to converge, so the threshold was lowest during
  JIT compilation. It now starts as a plain mean, and saturation counts for some time after it ends.
  This is the suspected cause of two false evictions in one of six early runs at peak load.
- Saturation suppressed every eviction. A sync or pause of 150 ms now still counts.
- An outlier cost 20 normal samples of probation, so a healthy node with noisy syncs stayed excluded
  for 63 s, until the load ended. Only pauses keep that weight.

## Single links

One slow link blames neither end, and its chains used to stay slow until their blocks ended. The leader
now names the peer in the upstream node's heartbeat response, and that node sets the downstream
member's flag in its acks, so writers need no new logic. Placement does not know of it: a new block on
that link moves at once, while it is empty. This is tested in the simulator only.

## Known gaps

A node under much more bulk load than its peers is not judged. Only the journal device is measured, and
no client's link. Real disks have correlated noise: on six separate 1-core virtual machines, a node
without an injected fault was excluded for 25 s in a 4-minute run, at 2.9 ms per sync against 0.6 ms.
`slow.node.floor` is the remedy on such hardware.

# Second design: one rule

The design above grew to four classes and about 20 thresholds, several of which only suppressed others
(saturation, lagging write-back, bulk load, elevated peers). It is in history up to 6b0110b. Its root
problem was the input: pings waited behind backpressure, and pause *time* is not a delay. Nodes now
report delays, and `OutlierRule` judges all of them.

## Options, rejected by calculation

- **One summed delay per node.** Noisy disks hide a node's pauses, as in the first design.
- **A cumulative sum with linear decay.** At 3% spikes it is a random walk, and reaches any threshold.
- **Capping each sample** so that one pause cannot evict. The cap also discards the size of a recurring
  pause, so 200 ms every 2 s never gets there. Dropping the two largest samples of a window does the
  same job without that loss. Chosen.
- **Judging the timings in acks at the writer.** They serve the writer's suspicion; a writer still sees only three nodes.

## Measurements

32 cores, 12 nodes, 60 writers, `bench wal --prefill staggered`; `settling_s` of three alternating runs.

| `--fault pause` | First design, 6b0110b | One rule, a548e33 |
|---|---|---|
| 45 ms of every 50 | 1.4, 2.1, 1.5 | 1.3, 1.3, 1.2 |
| 10 ms of every 20 | 1.3, 2.2, 1.4 | 1.4, 1.4, 1.8 |
| 100 ms per second | 5.1, 4.5, 4.7 | 2.4, 2.3, 2.2 |

## What went wrong

- With the old storage engine, one of two healthy runs of 2,000 writers collapsed (p99 13.6 s) and four
  nodes were evicted. Cause and effect were not separated. Three runs on the new engine had no rebuild.
- One of three short runs on cold JVMs had 325 planned rebuilds, the chains of about two links. Logging all
  scores above half their threshold showed that nearly all were links, and that the links of a pausing node
  were excluded before the node. Five pings are a poor sample of an end's pauses. A link's delay is now the least
  of three heartbeats. The typical flush latency also rose too slowly from 0, which kept the tolerance at
  2 to 3 ms while flushes took 13.
- After a severe pause the next heartbeat comes after a third of the interval. That is safe only for the
  queue delay, which reports a pause once; a running sync would appear in every sample.

## Overload

Pure overload excluded healthy nodes and links. Credit keeps a fixed number of bytes in flight, and they all gather at the
bottleneck, even if it is only slightly slower than its peers. The tolerance was meant to rise with the flush latency, but
the head timed single packets, and missed the much longer wait for credit in the writer.

- **Suppress exclusions while streams are backlogged.** Not built: it is a rule that only suppresses another, and healthy
  streams with large flushes are backlogged too.
- **Divide a link's delay by its traffic**, as for syncs. Not built: by calculation it hides a link with 50 ms of delay at
  the main job's load, and does nothing for slow nodes with little traffic.
- **Add the wait for credit to the flush latency.** Chosen (5d3d03b). The head sums consecutive round trips that used all credit.
  Logs that avoid a really slow node do not wait, so they keep the tolerance low.

The sum stops at 1 s, because the tolerance takes about 20 s to fall back even from there. The price is that an overloaded
cluster keeps a node whose delay is below 0.5 s.

| Case in [separate-machines.md](separate-machines.md#overload-with-tls) | Runs with an exclusion; chains moved, before | After |
|---|---|---|
| Six machines at 2 and 10 times their capacity | 1 of 2; 46 | 0 of 6; 0 |
| Four nodes on one core, no TLS | 3 of 5; 139 | 1 of 5; 26 |

These are few runs. The remaining exclusion was of a link with 10 s of delay against a median of 2.9 s.
Links are also still excluded at delays of 20 to 60 ms when logs do not wait for credit: in two of six runs beside a greedy
client, and in one of three with limited disks.

# Two slow nodes, rare pauses and data disks

Three cases were not found. Each became a test that failed first (`SlowNodeTest`, `SlowNodeScenarioTest`).

| Case | Cause | Change |
|---|---|---|
| Two of eight nodes are slow | 20% of eight is one | The limit is at least two |
| A node pauses for 700 ms every 3 s | A pause is one sample, the window holds two of them, and the two largest are dropped | The queue delay fades instead of vanishing, so a long pause lasts for several samples |
| A data disk takes 400 ms per bulk write | Only journal syncs were reported | A fifth delay, judged by the same rule |

Early heartbeats used to follow only a queue delay, only on a node that was not excluded, and only below a threshold. Now any severe
delay gets them. They come at half the interval instead of a third, so that the third sample is one whole interval after the first.
By then every peer has reported a stall that they share, and the median is recomputed for each severe sample instead of on the tick.
In virtual time, two nodes with 30 times the sync latency are excluded within 510 ms.

The number of rules did not fall: two conditions on early heartbeats went, and the fading and the fifth delay came.

## Rejected by calculation

- **No limit on exclusions.** Excluded nodes are idle and fast. Once they are the majority, they set the median and every loaded node is an outlier.
- **Drop only the largest sample, or none.** With spikes in 1% of all samples, two meet in one window about 50 times in ten minutes on 12 nodes.
- **Weigh samples by their duration,** so that a 700 ms pause counts as three. After a pause of all nodes, the first to report would be excluded
  before the others have reported.
- **Early heartbeats at a third of the interval for syncs.** The third sample comes when two thirds of the peers have reported, and with 11 peers
  the median misses a common stall in 12% of the cases.
- **Fade by a half per sample.** One pause of 200 ms would exclude a node, and nodes with early heartbeats would fade faster than their peers.
- **A bulk sample of 0 from nodes without bulk streams.** The median would be 0, and all members of a stream on hard disks outliers.

One slow data disk excludes its whole node while a bulk stream uses it. Moving only that stream would need a second kind of request.

## Rare spikes

The test with spikes in 1% of the samples failed after an unrelated change had shifted its random numbers. A model of the rule showed that this was no accident.
Of 300 runs of ten minutes on 12 nodes, these excluded a healthy node:

| Typical peak; decay per sample; factor | In the first 150 samples | Later |
|---|---|---|
| Median; 0.995; 2 (before) | 20 | 9 |
| At least the mean of the peaks, each bounded by one spike; 0.995; 2 | 10 | 11 |
| **The same; 0.998; 2** | 6 | 2 |
| The same; 0.995; 3 | 1 | 2 |

A factor of 3 would delay every exclusion after a common stall. Three spikes within 5 s on a quiet cluster are also what an intermittently slow node looks like.

## On real processes

One run on a separate 32-core machine, with 40 writers on 8 nodes. Two nodes that paused for 20 ms of every 25 were both excluded; the slowest writer's
latency in successive seconds was 79, 38 and 10 ms. A node that paused for 700 ms every 3 s cost one stall of 113 ms, in which its writers left by themselves, and was
excluded after its second pause. No healthy node was excluded there or in 45 s of 2,000 writers. Ten healthy minutes were not run.

# Packet loss

On [48 machines](main-job-at-scale.md), a node that lost 10% of its packets was not excluded in 8 s, and its writers stalled for up to 1.8 s throughout. Seven of its links were excluded one by one, the first after 7 s.
A node's network delay was its shortest round trip, and in every heartbeat some of its links had lost nothing. It is now the lower median, and at most the third longest, so that two slow neighbors still do not count.
`excludesNodeThatLosesPacketsWithinTwoSeconds` failed in all four cases before. Not built: retransmission counts from `TCP_INFO`, which would miss inbound loss and the NIO backend.
