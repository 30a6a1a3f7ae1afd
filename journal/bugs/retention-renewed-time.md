# A clock jump expired a file whose modification time had been renewed

**Found by** an independent model tester, in [the fix of the retention clock](retention-clock.md). No release had it. A file with old content was
deleted permanently 10 s after `setTimes`, under a policy of 40 s, when the leader's clock jumped ahead.

**Cause.** The monotonic age of the content also confirmed the expiry of a time that a client had set.

**Fix.** Only the slewed clock confirms such a time. Restarting the monotonic age instead would still expire a time in the future early.

**Also checked.** `SetAttributes` is the only command that marks a time as explicit, and each change of the content clears the mark.

**Test.** `RetentionClockTest.clockJumpDoesNotExpireAnOldFileWithARenewedTime` failed before.

**Cost.** The permanent deletion of these files is late by the slewed clock's lag, as in 0.3.0.
