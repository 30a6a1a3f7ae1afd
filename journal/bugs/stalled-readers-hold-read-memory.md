# Stalled readers held a shard's read memory without a limit

Found by a review of the code.

- **How it showed:** in the simulated network, 100 connections that read no responses made every other read time out. TCP keepalive does not end the connections of a frozen process.
- **Cause:** `AttachmentBudget` counts unsent responses, and nothing reclaimed them.
- **Fix:** while a connection that holds nothing is refused, those that have sent nothing for 10 s are closed.
- **Test:** `RpcTest.stalledPeersThatHoldTheWholeBudgetAreDisconnected` failed without the fix.
- **Cost:** the first refused reads still wait for 10 s. A disconnected peer's calls fail.
