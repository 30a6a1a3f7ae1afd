# The safety checks ignored replicas that exist only in the quarantine

- **Found by** two model testers. After a restore, `accept-directories` gave up the last replica of an open log, which then closed 34,464 bytes short. Three disk replacements destroyed the undo of a restore. An expiry deleted the only replica with all flushed bytes. The project's record had two more expiries: of a lost node that returns after the purge, and beside three holders that are damaged in the same chunk.
- **Cause.** `LastReplicaVerifier` read only the replica index. The expiry compared no lengths, took every unknown block for a deleted one, and read only the last 4 KiB of the retained replicas.
- **Fix.**
  - `QuarantineVerifier` asks every node for the blocks of the node's quarantine, and requires an intact replica with the same flushed bytes. A node that has not registered since a restore must also not become its third lost host.
  - `Quarantine.isKeptUntilPurge` exempts a replica that is longer than its block, and one of an unknown block that is open or predates a restore.
  - The expiry and the purge read the retained replicas whole. The purge is now a long poll, and the adoption does not wait for the expiry.
  - A purge keeps the originals of a restored log until three hosts confirm its replacement block; a later tester showed that it had deleted the last reachable copies. A refusal names a snapshot's block by its snapshots, and no longer as a deleted file.
- **Tests.** `QuarantineSafetyScenarioTest`.
- **Cost.** An open replica of a deleted log on a returning node stays until a purge, and delays that node's decommissioning. Replacing the disk of a last quarantined replica needs a purge or `--accept-data-loss`. A purge reads three replicas for each block that still exists.
- **Limit.** After a restore, a node's replicas enter the quarantine only once it has registered. Disks that are accepted before that are counted as lost only one at a time.
