# A slow source held a lease recovery

**Found by** an independent model tester. A head that sent 0.3 to 1 MB/s was ahead by unflushed bytes when the writer died. The recovery took 106 to 225 s and blamed six healthy nodes.

**Cause.** Every attempt took the longest answer, whose suffix only the slow node had, and a slow copy made only its target a suspect.

**Fix.** After an abandoned copy, the recovery takes the shortest safe length, which needs no copy to a certain member. A member that holds that length does not become a suspect.

**Test.** `SlowRecoverySourceScenarioTest` failed without the fix.

**Failed attempt.** Shortening after a failed copy too kept a member that fails every copy (`LeaseRecoveryTest.replacesMemberThatFailsEveryCopy`).

**Cost.** Such a recovery keeps fewer unflushed bytes, also if a target was the slow node. The first attempt still lasts until its timeout, under each leader.
