# A restore took its identifiers from the wall clock alone

**Found by** a review of the code.

**Effect.** With a clock behind that of an earlier restore, the leader stopped until the clock had caught up. If the clock fell
between the witnessed log index and the issued identifiers, which grow faster, it served and reissued replica IDs. Separately, the
manual chose the most recent member by its highest index, although a deposed leader can have a longer log of an older term.

**Fix.** `RestoreFloor` keeps the clock's value only if it exceeds the source's index and counters, each running node's witnessed index,
and each replica ID on those nodes. Otherwise it adds 2^32 to the highest. It uses calls that 0.3.0's nodes answer. `--restore`
prints the last term.

**Rejected.** Always adding 2^32 to the witnessed index runs 70 minutes ahead of the clock, so a later restore with all nodes down
would be refused although every clock is right.

**Remaining.** With a wrong clock and no running node, the restore has no evidence. Nodes that start later and have witnessed a higher
index stop the leader, and a second restore then succeeds. A clock that lands between that index and the highest identifier is
noticed only through an open replica at registration, or a quarantined one.
That window is 1 ms per 1,024 discarded identifiers.
`MetadataServerTest.restoreOfAnOlderBackupWithoutAWitnessSkipsTheDiscardedIdentifiers` is an expected failure. There, the first restore had a clock that was a day ahead,
and no running machine knows its history. The second has the same inputs as if the first had never happened, and the first one's clock can be ahead by any amount,
so no rule makes the second floor the higher one. A random offset does not either: for two restores with equal inputs, each order is equally likely. It would only make an overlap
rarer, and would run ahead of the clock like the rejected increment. Reporting sealed replicas at registration was not built: it helps only if a holder registers before the first allocation.
A refusal without a witness does not help either, because an answering node may have missed the discarded history.

**Second fix.** With a clock behind the source, every restore of one backup chose the same floor, so the reuse was certain. The jump now also has the clock's
value modulo 2^42. A later restore is higher, unless that 49-day period has wrapped, in which case the nodes stop the leader.
`MetadataServerTest.restoreWithAClockThatIsBehindAndNoWitnessReissuesNoIdentifier` failed before. Identifiers can then be 49 days further ahead of the clock,
so the restore of an older backup needs a running node for that long.

**Test.** `MetadataServerTest.restoreWithAClockThatIsBehindReissuesNoIdentifier`. Before the fix one case had no leader, and the other issued a lower ID.

**Cost.** `--restore` waits 2 s if a node is silent.
