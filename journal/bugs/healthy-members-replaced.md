# Healthy members were replaced

Found by a review of the code and of its measurements: 84 chain changes without a fault on 48 machines, 29 under overload, and 18,000 repeated first pipelines in a cold start.

**Cause.** The leader gave a suspected member a quarter of the writer's wait to answer a probe, which can be 4 ms. Each attempt on an uncommitted pipeline started with the same short timeout.

**Fix.** A probe has 500 ms. A writer that leaves an uncommitted pipeline early waits three times as long on the next. A change after the final timeout copies nothing if all three members
[confirm](unconfirmed-continuation.md), and a node that answers probes has 3 s for that. `next-block` keeps the short probe, because its stall of milliseconds consists of it.

**Other places.** A disk suspicion needs 130 ms and four times the wait of both peers, and the liveness probe has 2 s. Both are unchanged. So is the final timeout: a link that is silent for 600 ms,
plus up to 3 s under reported overload, cannot be told from a cut one, and its chain changes.

**Tests.** `briefPauseOfAMemberChangesNoChain` and `briefPauseOfEachNewMemberRepeatsNoFirstPipeline` failed before. They are now in `BriefPauseScenarioTest`, with [another setting](../chain-change-tail.md#tests).
`SuspicionScenarioTest.eachAttemptOnAnUncommittedPipelineWaitsLonger` made four further attempts, and now makes one.

**Measured.** Changes that blamed a node without a fault, in [the runs with a kill and a freeze](unconfirmed-continuation.md#cost):

| | e45dcf6 | b59fcf6 |
|---|---|---|
| 60 writers | 1, 12, 1 | 0, 0, 0 |
| 2,000 writers | 16, 0, 0 | **2**, 0, 0 |

Those two blamed a silent link; their cause was not examined. Four nodes on one core under 1,500 writers changed no chain in two runs, and a third run was cut off by the benchmark's time limit.
Separate machines and the cold start were not measured again.

```sh
journal/programs/run-flow-control . D 4 1500 blocking 0 '15:100:0:taskset -acp 0-6 $PPID' '5:1000:0:$PIN 7' 10:1000:0
```

**Cost.** A first flush on a frozen node waits for the probe's 500 ms.

## Nobody checked a final silence

128 bulk writers beside 20 logs, on six nodes and four saturated cores, changed 92 and 72 chains without a fault in 25 and 15 s.

**Cause.** Only early suspicions reached the leader's probes, and a bulk stream has none. Acks report overload only for logs, and a new stream has no ack yet.
So any silence of 600 ms changed a chain, although the nodes reported loop delays of 13 to 31 ms and answered probes in about 9.

**Fix.** The writer also sends a final silence. The leader checks it like an early one while it is below 100 median loop delays, plus 3 s for a bulk stream,
and at least below `slow.node.floor`. The bound is 8 s. An idle cluster's logs are unaffected. Both constants are estimates from these runs.
A longer fixed timeout was rejected, because it would delay every frozen node. The probe tells those apart in 500 ms.

**Result.** No chain change in two runs of 25 s on tmpfs. The logs' p99 stayed at 4.5 and 7.0 s, against 4.9 before, because those cores were still saturated and cold.

    journal/programs/run-load-case --nodes 6 "--writers 20 --warmup 0s --duration 25s --roll-interval 0s --stream-writers 128 --stream-size 32MiB"

**Cost.** A bulk stream leaves a cut link after 3 to 4 s, and a frozen node after about 1.1 s, instead of 0.6. **Test.** `OverloadSilenceScenarioTest`.
