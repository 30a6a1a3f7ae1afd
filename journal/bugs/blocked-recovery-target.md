# A target with a blocked disk held a lease recovery

**Found by** a review of the code, and confirmed in the simulator.

**Symptom.** The recovery waited for the timeout of its copy, which is at least 20 s, although other nodes were free.

**Cause.** `RecoveryAttempt.probeTargets` only pings, and a node with a blocked disk answers pings.

**Fix.** An attempt ends when a target has become slow and reports a sync of a second or more. The next one avoids it.
A member with a blocked disk does not answer its fence, and was already replaced after 250 ms.

**Test.** `LeaseRecoveryScenarioTest.targetWithABlockedDiskIsReplacedBeforeItsCopyTimesOut`.

**Cost.** The abandoned copy. A node beyond the limit of slow-node exclusion is replaced later, as [a slow target](slow-rebuild-target.md).
