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

## A destroyed batch cost every open replica of its node

- **Cause.** A batch whose header or state records were destroyed may have held a stamp or the last bytes of any open replica. Later contiguous records prove that a replica lost no bytes, but not that it lost no fence, so replay alone could not fix it.
- **Fix.** From level 6, each batch starts with a `BatchOutline` of its predecessor: its state records, and 15 bytes for each data record. Replay applies the outline, and takes from the damaged batch each data record whose own checksum holds.
  A replica that lost a record keeps its stamp, its length and its other chunks. It stays intact if its file has since received those bytes. The node needs no operator.
- **Rejected by reasoning.** A running digest of all records says only whether something is lost. Entries without the block offset would accept an older record at the same position of a recycled segment.
- **Tests.** `openReplicaOutlastsALostBatchOfAnotherReplica` was the expected failure, and now raises the format first. `noZeroedPageChangesALengthOrAStampOrGivesWrongBytes` zeroes each page in turn, and `logOutlastsADestroyedBatchOnEachMember` runs on the simulated cluster.
- **Cost.** 21 bytes per batch, 15 per data record, and each state record twice. No real disk was timed.
  With entries of 16 bytes, `OverloadScenarioTest.greedyClientGetsTheSpareCapacityAndKeepsQueuesShort` failed for the disk, with a p99 of 14.4 ms against its limit of 13.7. Over ten seeds, that p99 was 10.3 to 14.4 ms with outlines and 10.1 to 12.6 without, with means of 11.8 and 11.1.
  The test is unchanged, and passes with 15 bytes. One byte cannot explain that, so its result is partly chance.
- **Open.** These still give up the open replicas of all shards, and wait for an operator: two adjacent damaged batches, a damaged checkpoint, the loss of a shard's last batch that shard 0 has recorded, and any destroyed batch from before the finalization.
  `JournalDamageTest` and `ShardedStoreTest` have an expected failure each. Confining such a loss to its shard was not built: `journal_lost` makes the leader invalidate every open replica of the node, so it needs a list of shards in the replicated registration, and in the journal until then.

## A rewrite discarded the intact chunks of a damaged replica

- **Found by** a model tester. One bit of a closed log changed on each node, in different chunks. After `storage.rewrite.delay` the whole block was missing.
- **Cause.** A rewrite or relocation that met a damaged record dropped all bytes that the file lacked, to free their segments. The three nodes count from the same seal, so repair had about a second.
- **Fix.** The rewrite reads the intact records, and writes each chunk that lacks a byte with an inverted checksum. The replica is damaged, and its file is an ordinary source of chunks. A failed relocation starts a rewrite.
- **Rejected by reasoning.** Keeping the extents until the leader deletes the replica: one block without a repair target would pin segments for good.
- **Tests.** `rewriteKeepsTheIntactChunksOfADamagedReplica` and `relocationKeepsTheIntactChunksOfADamagedReplica` failed before.
- **Limits.** A damaged record header also costs the earlier records of its extent, up to 256 KiB. An open replica whose partial last chunk is damaged still drops that chunk when it is relocated.

A model tester then lost a node's open replicas with one zeroed page: outlines began only after the registration, so the first batches of each start had none.
A store whose format is raised now has them from its start, and any other takes a checkpoint when they begin. `batchesHaveOutlinesFromTheStartOfARaisedStore` and `batchesWithoutOutlinesLeaveTheReplayRange` failed without that. The tester's script holds on 853220f6.
