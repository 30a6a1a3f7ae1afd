# A briefly full heap disabled all clients of a JVM

- **Found by** a model tester, whose application filled its heap for 100 ms.
- **Cause.** An `OutOfMemoryError` in Netty, or in the handler that logs another one, ended a shared event loop. New clients got the same loop.
- **Fix.** The loop resumes after 10 ms and reports the error, on which servers still exit. A loop that another `Error` has ended is replaced for new clients.
- **Second cause.** The script still failed, with `refCnt: 0` on every connection of one loop: its shared read buffer was freed. By the code, either its release failed halfway, or an error escaped `exceptionCaught` and Netty released it twice. Both are closed; only the first has a test.
- **Tests.** `LoopReplacementTest`, `SharedReadBufferTest`.
- **Limit.** The error can still cost a callback or a timer, so calls of that moment fail. A class whose initializer it hits stays unusable, as everywhere in Java.

**On real processes,** the script's 30 rounds passed once, with its time limit doubled. The run before exceeded the 190 s on overloaded cores.
