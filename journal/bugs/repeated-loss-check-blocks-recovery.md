# A repeated loss check kept a lease recovery pending

**Found by** an independent model tester. After a restore, a file stayed open with the reason "is fenced", although two certain members had answered.
A former member, which had deleted its replica, ran 0.3.0 or had a failed data directory.

**Cause.** Such a node answers the loss check with an error. The leader repeated the check just before each decision, and no decision is taken during a check.
The same condition guarded the use of damaged members and of uncertain answers.

**Fix.** Only the first check of a replica on a reachable node delays a decision. A member that may hold flushed bytes is still awaited by the other rules, as if it were unreachable.

**Test.** `RestoredBlockScenarioTest.recoveryEndsAlthoughAFormerMemberAnswersNoLossCheck` failed before.

**Cost.** None known.
