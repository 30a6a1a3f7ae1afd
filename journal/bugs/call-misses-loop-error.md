# A call could miss an `Error` on its event loop

**Found by** a review of the code, after `LoopCallsTest.errorOnTheLoopFailsTheWaitingCaller` had hung once under load.

**Symptom.** An `Error` on the client's event loop left a caller waiting for ever.

**Cause.** `LoopCalls.call` and `submit` started the operation before they registered it as pending. An `Error` in between failed only the other calls.

**Fix.** Both register the call first. A terminated loop's rejection unregisters it again (`TerminatedLoopTest`).

**Test.** `LoopCallsTest.errorBeforeTheSubmissionReturnsFailsTheCall` failed without the fix.

**Cost.** None expected: the same steps run in another order. Not timed.

## An `Error` in a callback left a call pending

- **Cause.** A future swallows its callback's `Error`. The monitor enforced deadlines only after a full heap, because reads over slow links and long queries legitimately outlast any fixed one.
- **Fix.** The monitor always enforces them, and each request of a read or query extends its call's deadline (`ReadContext.startStep`). Each cursor has its own, so other reads of the stream cannot hide a lost one.
- **Limit.** The call ends 10 s after its timeout, not at once: nothing observes a swallowed `Error`.
- **Tests.** `LoopCallsTest.errorInACallbackFailsTheCallAlthoughTheHeapIsNotFull`; `SlowLinkReadTest.slowResponseKeepsExtendingTheTimeoutOfItsCall` for the opposite mistake.
