# A closed connection counted as a stopped node after a restore

**Found by** an independent model tester, in [the restore's fence](flushes-after-restore.md). Proxies accepted and closed the restored group's
connections to a chain. The group answered calls while that chain still acknowledged flushes.

**Cause.** `RestoreFence` took every `UNAVAILABLE` without a cause for the node's own refusal. A closed connection has no cause either.

**Fix.** Only an error response or a refused connection counts. Netty's connect timeout is also a `ConnectException`, and is excluded; `RestoreFenceTest` fails without that.
The simulator now reports a refused connection with a `ConnectException`, as the real transport does.

**Also checked.** No other production code tests for `ConnectException`.

**Test.** `RestoreScenarioTest.closedConnectionDoesNotProveThatAChainHasStopped` failed before.

**Cost.** Three stopped nodes behind such proxies block calls after a restore, until one returns or is decommissioned.
