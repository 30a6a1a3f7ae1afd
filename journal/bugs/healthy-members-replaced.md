# Healthy members were replaced

Found by a review of the code and of its measurements: 84 chain changes without a fault on 48 machines, 29 under overload, and 18,000 repeated first pipelines in a cold start.

**Cause.** The leader gave a suspected member a quarter of the writer's wait to answer a probe, which can be 4 ms. Each attempt on an uncommitted pipeline started with the same short timeout.

**Fix.** A probe has 500 ms. A writer that leaves an uncommitted pipeline early waits three times as long on the next. A change after the final timeout copies nothing if all three members
[confirm](unconfirmed-continuation.md), and a node that answers probes has 3 s for that. `next-block` keeps the short probe, because its stall of milliseconds consists of it.

**Other places.** A disk suspicion needs 130 ms and four times the wait of both peers, and the liveness probe has 2 s. Both are unchanged. So is the final timeout: a link that is silent for 600 ms,
plus up to 3 s under reported overload, cannot be told from a cut one, and its chain changes.

**Tests.** `ChainChangeScenarioTest.briefPauseOfAMemberChangesNoChain` and `briefPauseOfEachNewMemberRepeatsNoFirstPipeline` failed before.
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
