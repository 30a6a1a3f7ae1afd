# Late probes of the survivors prevented a rebuild

**Found by** an independent model tester. A regression of [the check of continuations](unconfirmed-continuation.md).

**Symptom.** With one member killed and a round trip of 600 ms between the leader and both survivors, a log failed at its write timeout.

**Cause.** The allocation failed if no member confirmed, and a confirmation ended at the probe's timeout of 500 ms.

**Fix.** The probe only decides between a continuation and a rebuild. The allocation fails only if no member answers a length query within 3 s.
The check at a continuation's commit already falls back to a rebuild.

**Test.** `ChainChangeScenarioTest.lateAnswersOfTheSurvivorsDoNotPreventARebuild`.

**Cost.** Two more rounds of queries in this case. A log still waits while the leader reaches no survivor at all.
