# Standbys and moves waited for ever, or for a hung disk

Found by an independent model tester in 0.5.0 (HANG-23), on real processes with delayed journal writes.

| How it showed | Cause | Fix | Test that failed first |
|---|---|---|---|
| A standby whose journal had hung for 10 s was promoted, and a flush took 29 s. | The leader took a disk for hung only after 30 s. | A node that is excluded as slow, and whose sync takes over 500 ms, joins no chain. Its standbys are replaced after 1 s. | `SlowStandbyScenarioTest.standbyWithAHungJournalIsNotPromoted` |
| The writer waited 13 s for that member. | It allowed 100 ns per byte of the block for the first sync, although a promotion copies almost nothing. | Only the bytes that a copying member has reported missing count. | `promotionToAJournalThatHangsUnnoticedIsAbandonedAndNotRepeated` |
| The same node was promoted a second time. | An early suspicion never counted as a failed promotion. | One that blames a disk does. A silence is still left to the leader's probes. | The same |
| Where a flush took over 25 ms, no standby copied a byte. | Slow flushes count as an overload, which lengthens the writers' timeouts, and every overload stopped the standbys. | They stop only if a log of that head has also used up its credit. | `standbysBecomeReadyWhereEachFlushTakes60Milliseconds` |
| The same, after a journal had become 40 times slower. | The baseline of the write time never rises, and no round started above 8 times the tolerated delay. | That pause ends after 30 s. The least rate is then in inverse proportion to the delay. | `StandbyPacerTest.severeCongestionStopsRoundsOnlyForALimitedTime`, which was written with the fix |
| 257 logs without a ready standby never left a slow or drained node. | The node asks 32 writers at a time, and the leader restarted a move's wait after 5 s without a request. | That time grows by 200 ms for each stream of the busiest member. | `DeferredMoveTest` |

A journal that hung unnoticed, as that of an idle log's standby does, still stalled a promotion for over a second. The leader now grants an early suspicion of a promoted standby's disk after 500 ms.
That alone left 1,146 ms, because the writer's declined requests grew sixfold, from 151 to 1,128 ms; they now grow threefold. `standbyWhoseHangIsUnnoticedCostsLessThanASecond` was the expected failure.
The cost is a copy of the block where a standby's first sync takes over 500 ms, and four times as long as the other members'.

**Open.** A member in maintenance becomes the standby, and is unusable for 30 s before another node copies the block. `maintenanceOfAMemberLeavesAReadyStandby` is an expected failure.
That wait lets a rolling restart copy nothing. Closing the gap needs a successor before each move, and so a copy of every open block in each maintenance; it was not built.

A first version had no pause, and failed the test that a standby writes nothing to a congested journal. Rejected by reasoning: a baseline that rises with time. A saturated device would then look normal after some minutes, and the standbys would take the logs' slack.
