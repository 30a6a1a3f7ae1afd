# A read of a healthy file failed on a slow link

- **Found by** an independent model tester. After the reader's link dropped to 6 MB/s, `chainfs cat` received 523 MB, delivered 10 MB and failed with "no replica was usable".
- **Cause.** Each of 64 ranges timed out a fixed time after its request, although its response was only queued. Its retry queued behind the discarded responses.
- **Fix.** The timeout of a needed response restarts with the bytes that arrive ahead of it on its connection (`RpcClient.callWithProgressTimeout`). `RangeCall` asks no replica twice at once,
  retries the others meanwhile, and does not fail while a request is in flight. The hedge delay adds at most 20 s to a call's timeout.
- **Test.** Five of the six cases of `SlowLinkReadTest` failed without the fix.
- **Failed attempt.** At 20 kB/s a queued request outlasted its token, and its range failed at once, because the read timeout had passed. Such a failure now restarts that timeout.
- **Cost.** One more timer per request; not measured. The ranges in flight when the bandwidth drops may still arrive from all three replicas.
  A request that a node never answers, on a connection that answers others, times out only after a call at least 32 later has been answered.

**Regression.** Another independent model tester showed that each lost connection restarted the read timeout, so a read over a slow link with periodic resets never ended.
A range now restarts it at most six times, and sends no new request after it. `SlowLinkReadTest.readFailsIfEachConnectionIsResetBeforeItsResponseEnds` failed before.
