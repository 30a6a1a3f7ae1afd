# A flush waited for ever for a terminated event loop

- **Found by** an independent model tester. After the application's heap had been full for 100 ms, 5 of 12 threads stayed in `flush`, and later calls threw `RejectedExecutionException`.
- **Cause.** The `OutOfMemoryError` terminated an event loop, and the write timeout is a timer of that loop. Only `LoopCalls.await` checked for a termination. A blocking flush and the asynchronous calls bypass it.
- **Fix.** One daemon thread, `LoopMonitor`, checks the loops of open output streams and asynchronous reads each second, and fails their calls. A rejected call fails with the same `ChainFsException`.
- **First attempt.** With only that, the tester's script still left one flush waiting on a loop that had survived, presumably with a lost wake-up. The monitor now also fails a stream that waits 10 s beyond `client.write.timeout`.
- **Regression.** Another independent model tester showed that the monitor failed a slow resend, whose acks only the loop counted as progress. Both count them now, and `SlowWriteScenarioTest` runs the monitor's check.
- **Rejected.** A timed park in `flush` would add a kernel timer to every flush, and leave the futures pending.
- **Test.** All three cases of `TerminatedLoopTest` failed without the fix.
- **Other calls.** In one of two further runs of the script, a `create` and an `open` stayed pending, but no stream. A `CompletableFuture` swallows an `Error` in its callback, which loses the call's completion and its timer.
  Each call now has a `CallTimeout`, which each of its steps extends. Once the JVM has cleared a soft reference, as it must before it reports a full heap, the monitor fails every call that is 10 s overdue.
  Other JVMs keep their slow reads, which may legitimately outlast `client.read.timeout`. A collector may also clear the reference without a full heap; such a read then fails too.
- **Its test.** `LoopCallsTest.errorInTheCallbackOfAFutureFailsTheCall` threw a constructed error, which nothing outside the future can observe, and allowed no timeout. It now exhausts the heap of a child JVM, and failed without the check.
- **Open.** Any other `Error` in a callback clears no soft reference, and still leaves its call pending. The earlier test shows that, as the expected failure `errorInACallbackFailsTheCallAlthoughTheHeapIsNotFull`.
- **Cost.** One thread per JVM, and one empty task per open stream and second. A blocking flush takes its lock once more. The loop is not restarted.
