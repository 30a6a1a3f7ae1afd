# An export failed for replicas that never existed

- **Found by** an independent model tester. After a restore, `quarantine --export` exited 1 each time for empty replicas on a node that had been decommissioned since the backup.
- **Cause.** The restore quarantines the members of pending pipelines unseen, because the discarded history may have written to them. Only a node's inventory removes such a record, and that node sends none.
- **Fix.** The export skips an unreadable block with a message, and without an error, if it has fewer than three records, all empty and all on decommissioned nodes.
  The other members have then reported no replica, although they would hold any flushed byte. The records stay, so the node's return still reveals its bytes.
- **Rejected.** Ignoring every retired node. If all three members are gone, nothing shows whether the block was written.
- **Test.** Two cases of `QuarantineExportTest.unreadableBlockIsAnErrorUnlessItIsPresumedUnwritten` fail without the fix.
- **Cost.** If the other members have lost their replicas and the last holder is decommissioned while it is down, only that message reports the block.
