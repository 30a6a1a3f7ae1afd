# Conditions were not checked at the commit, or reported too early

**Found by** a model tester. A fenced leader published its atomic append. `PRECONDITION_FAILED` reported a deletion while the file's writer still flushed. A repeated `takeOver` blamed a writer that did not exist.

**Cause.** `appendStaged` dropped all conditions at the publication, although its lease covers only the target. `DeletionBarrier` ignored the paths of conditions. A lease recovery has a new epoch, which passed for a later writer's.

**Fix.** The publication keeps the conditions on other paths. Those on the target stay with the start: the lease keeps them true of that file, and WebHDFS's `APPEND` follows a rename.
The barrier takes the conditions from any request's `CallId`, so a new method cannot omit them. From level 6, a recovery stores the fenced epoch, and a takeover compares that.

**Test.** `PreconditionIT.atomicAppendChecksOtherPathsAtItsPublication`, `PreconditionScenarioTest` and `Level6NamespaceTest.takeoverDistinguishesARecoveryFromALaterWriter`.
