# A quota with room ended a log

Found by an independent model tester. A log failed with `QUOTA_EXCEEDED` and was closed, although a delete or a larger quota had made room before the write.

**Cause.** A writer requests its next block in advance. `FailureHistory` kept that refusal and made it fatal once bytes needed the block, even if a later request had succeeded.

**Fix.** Only the refusal of a request that started while bytes needed the block is fatal. That request starts without the backoff of the earlier ones. A block that was allocated can therefore no longer be dropped for an old refusal.

**Other places.** The other fatal errors concern the lease, the caller or the request, and end the writer when they arrive.

**Test.** The three `refusal…` tests of `QuotaScenarioTest` failed before: for a stored refusal, one in flight, and one before a successful allocation.

**Cost.** One more call before a writer fails at its quota.
