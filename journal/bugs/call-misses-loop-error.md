# A call could miss an `Error` on its event loop

**Found by** a review of the code, after `LoopCallsTest.errorOnTheLoopFailsTheWaitingCaller` had hung once under load.

**Symptom.** An `Error` on the client's event loop left a caller waiting for ever.

**Cause.** `LoopCalls.call` and `submit` started the operation before they registered it as pending. An `Error` in between failed only the other calls.

**Fix.** Both register the call first. A terminated loop's rejection unregisters it again (`TerminatedLoopTest`).

**Test.** `LoopCallsTest.errorBeforeTheSubmissionReturnsFailsTheCall` failed without the fix.

**Cost.** None expected: the same steps run in another order. Not timed.
