# Retention deleted a file that was seconds old

**Found by** an independent model tester, with a leader whose clock was 2 h behind at the file's close. A review of the code added the other rows.

| Fault | Fix |
|---|---|
| The slewed clock protected against a jump ahead, but modification times came from the raw wall clock | From level 4 on, a close, publication, truncation or concatenation also records the monotonic clock. The file must be old enough on both, also for the trash |
| `retention set` reset the slewed clock to a wall clock that might be ahead | From level 4 on it is set once, and follows at least every minute |
| After an hour of downtime, all permanent deletions were late for six weeks | A file with a recorded age does not use the slewed clock, and is late only by the downtime in its own life |
| `--age 6M` meant six minutes | It is refused as ambiguous, as in `trash.retention` and `quarantine.retention` |
| The slewed clock gains 10% at level 2 | None. Members of 0.2.0 apply these entries, so their effect cannot change. Finalization ends it |

A time that a client has set is meant to count, so it uses the slewed clock, as before.

**Wrong guess.** Not resetting the slewed clock was not enough. It advanced only with a retention rule, so its 0.1% allowance for drift
had accumulated, and the test's file expired early after one day without a rule.

**Other clocks.** The trash, the quarantine and the retry cache use only the monotonic clock. It stood still in an idle cluster without a rule,
so a rule would have ignored the age of existing files. The leader now adds an entry after 25 to 50 s without one.

**Tests.** Six cases of `RetentionClockTest` failed before. `UnitsTest.refusesRetentionThatCouldBeMonths` and
`QuarantineTest.clockOfAnIdleClusterAdvances` were written with the fix. The latter also passes without the idle entry;
`SpaceScenarioTest.retentionClockAdvancesWithoutAnyMutation` fails without it. `TrashTest.retentionExpiresOnlyClosedFilesUnderTheirNearestRule` now advances both clocks.

**Cost.** One more field in each file's inode. Downtime now also delays expiry into the trash, and `retention set` no longer ends the lag of the slewed clock.

## Files from before finalization

A review of the code found that the first fault remained for a file that was last changed below level 4, before and after finalization.
The file's only stored time is the wrong one, so its inode equals that of an old file, and the format of level 3 cannot gain a field.

| Period | Fix |
|---|---|
| At level 4 | The summary records the monotonic clock at finalization, and such a file's age counts from then, also for the trash. A time that a client sets afterward counts as for any other file. |
| Below level 4 | The command's effect cannot change, so the leader proposes fewer files. It must have led for the policy's age, which covers earlier leaders' clocks. For its own, `RetentionClock` uses the lowest offset between wall and monotonic time among its entries. |

Stopping retention until finalization was rejected, because a cluster can stay unfinalized for weeks.

**Tests.** `RetentionClockTest.fileClosedBeforeFinalizationWhileTheClockWasBehindKeepsItsFullAge`, `fileFromBeforeFinalizationAgesFromTheFinalization` and
`RollingUpgradeTest.fileClosedWhileTheClockWasBehindKeepsItsFullAgeBeforeFinalization` failed before.

**Cost.** Nothing expires for one period after finalization, nor after each election before it, so logs need twice their space or more and can reach their quotas.
Below level 4, a clock that was behind delays expiry for up to one more period.

**Regression.** An independent model tester showed that the lowest offset held for the whole leadership, so one corrected clock error delayed every later expiry by that offset.
An entry's offset now counts only for the policy's age. `RollingUpgradeTest.correctedClockDelaysNoLaterExpiryBeforeFinalization` failed before.

## A change between the scan and its command

A review of the code found that below level 4 only the leader's scan checked that age. A file that changed or got a longer policy before the command
was applied was checked as in 0.3.0, by its wrong time.

**Fix.** `ProposalBatcher.proposeAfterDrain` holds back all commands until no entry is in flight. The leader then checks the files again under their
current rules, and the command is applied to exactly that state. Its format and effect are unchanged.

**Test.** Both cases of `RollingUpgradeTest.changeBetweenTheRetentionScanAndItsCommandKeepsTheFullAge` failed before.

**Cost.** Below level 4, each scan page with expired files delays other commands until the entries in flight are applied; not measured.
