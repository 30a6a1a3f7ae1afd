# Members on old directories spoiled a restore

Independent model testers found the first two bugs, and a review of the code the third. Each test is in `GroupOperationsTest` and failed before.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A member that returned after a restore took a new ID, whose promotion erases the only copy of the newer namespace. | `WitnessCheck` took the restored group for a removal. | It stops if the group was founded above its log. Joiners now inherit the founding index. | `memberFromBeforeARestoreStopsAndRemainsARestoreSource` |
| A restored group never started once one member had run on its old directory. | A formatted member joined the old, leaderless group, and a joiner never founds. | It joins only a group with a running majority that no restored peer supersedes. | `restoredGroupStartsAfterAMemberRanOnItsOldDirectory` |
| The restored member waited for "the first start" of members that ran. | One message served all causes. | It names those members and the steps. | `restoredMemberNamesThePeerThatStillHasItsOldDirectory` |

The check of a running member for its removal had the first mistake too. The cost is that an operator must move a returning member's directory aside.
