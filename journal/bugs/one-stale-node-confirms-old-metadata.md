# One stale node confirmed a majority on disk snapshots

- **Found by** a model reviewer of the project's record, in the [limits of an earlier fix](forked-metadata-history.md#limits). A group on old disks served its old namespace once one node answered that had been down since the snapshot.
- **Cause.** `HistoryVerifier` accepted the first answer.
- **Fix.** It needs three hosts, or all but two. So it detects the rollback unless more than two hosts have missed the lost changes, which is the number of failures that the promises cover. A node without its journal counts as neither a witness nor a silent host. With at least one witness, `admin decommission` can give up the silent nodes.
- **A regression of that fix.** Seed 19 of `RepairRunTest` changed the leader while four of six nodes were down, and `fsck` then got no answer. A rollback needs a restart of the members, so a mere change of the leader should cost nothing. A confirmed leader now marks its entries. A member that has applied such an entry in that leader's own term needs one witness, as before.
- **A gap of that fix.** A model tester started a stale node at a stopped node's address. That marks the other node as replaced, which counted as an operator's declaration. It now stays a silent host (`staleNodesAtTheAddressesOfOthersConfirmNoOldLog`). By reading, the rule for copied directories and `RestoreGate` still take such a node for retired.
- **Rejected.**
  - All but two hosts, at any size. Every member's first leadership needs the confirmation, so the loss of the leader together with a rack would stop all chain changes until an operator acts.
  - That rule only for the first leader after an outage. A restart of that leader, the natural reaction, would elect one with the weaker rule.
  - A history ID outside `metadata.directory`. A snapshot of the machine rolls it back too.
- **Still open.** Three stale hosts confirm an old log, and so does one of three or two of four hosts. The second is impossible to fix without refusing a start after the loss of two machines. For the first, followers could collect a majority's answers in the background; that is untried.
- **Tests.** `GroupOperationsTest.groupOnDiskSnapshotsThatReachesUpToTwoStaleHostsServesNoOldNamespace` failed without the fix. The case of three hosts is an expected failure.
- **Cost.** The first leader after a restart of the group waits for the third of eight parallel answers instead of the first. A cluster of five or more hosts with fewer than three running then serves no namespace. It could not write anyway.
