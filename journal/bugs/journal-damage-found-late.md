# Damage in a journal was found late, and cost everything after it

- **Found by** a model tester. One byte was changed on each of three nodes, at different offsets of one log. `fsck --verify` exited 0, and after a restart the file was unreadable.
- **Cause.** The tester suspected reads from the cache, but verification did read the device. The changed records had been superseded by merged records, so no read visited them. Their batches' checksums still failed at the next start, which stopped there, gave up all later records, and wrote a new checkpoint at once. The same held for batch headers, state records and the checkpoint.
- **Fix.**
  - `LogVerifier` reads what a start would replay, hourly and for `fsck --verify`. A new checkpoint repairs any damage, because the state is in memory.
  - Replay continues after a damaged batch. `DamagedBatch` substitutes each data record's stored checksum for its content; if that yields the batch's checksum, the damage is confined to replica bytes and the journal is not lost. After other damage, a sealed replica gets an unreadable extent for its gap.
  - A later tester showed that a damaged record still hid the earlier chunks of its extent, because reads follow the records backward. A read now passes through a damaged record that lies after its range.
  - A damaged journal gets no checkpoint, and so no segment is recycled, until an operator has accepted the node with the usual check for last replicas.
- **Rejected.** Marking the replica as damaged at the verification: all three were intact, and the file would have been reported as missing.
- **Tests.** `JournalDamageTest` and `DamagedJournalScenarioTest`. `StoreFaultTest`'s lost journal now has a zeroed page, because a flipped data bit no longer loses it.
- **Cost.** A node with a damaged journal waits for `accept-directories`. Each shard reads up to its replay range per hour.
- **Open.** A batch whose header or state records are destroyed may have held a stamp or the last bytes of any open replica, so the node gives up all of them. `openReplicaOutlastsALostBatchOfAnotherReplica` is an expected failure. A log is lost only if that happens on all three nodes between two verifications, and all three restart.
- **Why replay cannot fix it.** Later contiguous records of a replica prove that it lost no bytes, but not that it lost no stamp: a journal whose destroyed page held a fence equals one whose page held another replica's data.
  Keeping the replica would let a fenced writer append. A fix needs each state record in two batches, and a loss that is reported for single replicas; neither was built.
