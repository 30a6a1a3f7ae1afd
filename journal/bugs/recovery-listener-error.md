# An Error in the recovery listener stalled the writer

Found by an independent model tester. A listener that threw `AssertionError` or `NoClassDefFoundError` stalled its stream until `client.write.timeout`.

**Cause.** `WriteStatistics.recordRecovery` caught only `RuntimeException`, so the block never finished its commit.

**Fix.** It logs any `Throwable`. The write path calls no other application code, except through futures, which catch everything. There is no cost.

**Test.** `WriteSessionScenarioTest.errorInTheRecoveryListenerDoesNotStallTheWriter` failed before.
