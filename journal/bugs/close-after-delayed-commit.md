# A close succeeded on members that died during a commit

**Found by** an independent model tester.

**Symptom.** A log rebuilt its chain, and the leader paused during the commit. Members of the new chain were killed, and the application
closed the file a second later. The close returned with two running holders, or with none.

**Cause.** The check at the close of an idle file took the response to the commit for an ack, and ignored a failure that the stream had recorded meanwhile.

**Fix.** `PipelineStream` records when an ack arrives. An ack is current only if the stream has not failed since.

**Elsewhere.** A flush that waits for the commit still returns: its bytes were confirmed by three running members after the chain change.

**Test.** `DelayedCommitScenarioTest`; all five cases failed without the fix.

**Cost.** Three parallel queries at such a close. Not timed.
