# The restructuring of 0.5.0: what it did and did not achieve

The goal was one place for each decision, and less main code than in 0.4.0. The first was mostly reached: [method policies](method-policy.md), the [length rule](length-rule.md), `FeatureLevel`, `BlockAssessment`,
and packages without cycles, which `ArchitectureTest` checks. A planted cycle failed that test.

**The code did not shrink.** Before the last fixes, the main Java code had about 107,400 lines, against 103,310 at be5656da; the metadata module had about 39,200, against 36,164.
The estimates had counted what each design deletes, but too little of what replaces it: the directory sets and the block assessment each added about 580 lines net.

`leader.health` was not split into three packages as planned. Its monitors write package-private fields of `Node`, and a split would have made those public. Only the classes that do not were moved.
`ContinuationGuard` stayed in `service.namespace`, and the names around it and around `LeaderRuntime` are unchanged.

## Rolling upgrade

`audit-rolling-upgrade` from be5656da to 82f97e32 exited 0, with 10 writers per release for 660 s: upgrade, refused commands without a member, rollback, second upgrade, finalization, and a freeze and a kill of each node.
Both histories, of about 700,000 flushes each, had no violation. Earlier attempts on four shared cores ended because the load finished before the faults did.

## The main job on the fixed code

On b2bbf4a7, the demo verified its 693 MB, and an independent model tester's recorded fault check found no violation. Three runs, alternating with be5656da on an otherwise idle 32-core machine with 0.1 to 1.6 cores of steal time:

    bin/chainfs bench wal --storage-nodes 12 --writers 2000 --warmup 15s --duration 18s --stream-writers 2 --fault kill@2s --fault freeze@10s

| Highest latency, s | b2bbf4a7 | be5656da |
|---|---|---|
| Kill | 1.9, 1.4, 1.5 | 11.3, 7.4, 13.1 |
| Freeze | 2.2, 7.2, 2.3 | 11.2, 9.5, 10.0 |

All six runs verified every byte. No change aimed at speed, and be5656da was far slower here than in its own earlier runs, so the difference is unexplained and no claimed gain.
