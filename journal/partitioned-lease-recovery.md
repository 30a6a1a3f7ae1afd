# Lease recovery in a partition

**Problem.** With eight storage nodes split 4/4, lease recovery took 11 s. The head held a packet that the members
on the other side lacked, and their copies waited for their timeouts. The link graph did not help: it learns from
traffic, and the writers were dead. If the head reached no other node, the recovery never finished.

| Option | Outcome |
|---|---|
| Shorter copy timeouts | Overload would fail copies, and each new attempt would still guess its targets. Not built. |
| Report the failed link to the link graph | Its probes travel with heartbeats, and idle nodes send few. Not built. |
| Start copies on many extra targets | Needs no new call, but multiplies a large copy that is merely slow. Not built. |
| Always seal at the shortest member | Needs no copy, but discards more bytes than necessary, and does not help to replace a dead member. Kept as the last choice. |
| After 100 ms, have the holders ping the targets and 16 candidates | Chosen. Recoveries without a copy, and quick ones, pay nothing. |

Any member that has not restarted holds every flushed byte, which is why one answer always sufficed. Its length is
therefore as safe as the longest.

`PartitionedRecoveryScenarioTest`, 16 files, seeds 1 to 3, simulated milliseconds until the last file is closed:

| Case | Before | After |
|---|---|---|
| Split 4/4 | 11,121, 11,117, 11,119 | 318, 315, 315 |
| The same with a dead node | 11,124, 11,118, 11,120 | 319, 315, 315 |
| One head reaches no other node | Did not finish | 414, 412, 411 |
| Three nodes reach neither the others nor metadata | 304, 307, 2,308 | 304, 307, 563 |
