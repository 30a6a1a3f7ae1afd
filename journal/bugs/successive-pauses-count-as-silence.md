# Successive brief pauses replaced healthy members

**Found by** `ChainChangeScenarioTest.briefPauseOfEachNewMemberRepeatsTheFirstPipelineOnlyOnce` and `BriefPauseScenarioTest`, after a37c529d.

**Cause.** That commit shortens the final timeout by the time for which backed-off pings may have missed a silence, which it estimated from the whole wait.
So one member's pause of 400 ms shortened the timeout for the next one, although pings back off only while they are answered.

**Fix.** The estimate counts the wait since the previous silence ended. Both tests are unchanged.
