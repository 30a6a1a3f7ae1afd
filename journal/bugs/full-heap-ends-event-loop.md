# A briefly full heap disabled all clients of a JVM

- **Found by** a model tester, whose application filled its heap for 100 ms.
- **Cause.** An `OutOfMemoryError` in Netty, or in the handler that logs another one, ended a shared event loop. New clients got the same loop.
- **Fix.** The loop resumes after 10 ms and reports the error, on which servers still exit. A loop that another `Error` has ended is replaced for new clients.
- **Tests.** `LoopReplacementTest`.
- **Limit.** The error can still cost a callback or a timer, so calls of that moment fail. A class whose initializer it hits stays unusable, as everywhere in Java.
