# Empty replica files displaced an intact copy

- **Found by** an independent model tester. Two holders crashed and returned with sealed files of 0 bytes. Both confirmed their replicas, and the copy that had been made meanwhile was deleted. One intact replica remained, and `fsck` succeeded.
- **Cause.** `ReplicaCheck` relied on `ListReplicas`, which answered from file names. Damage was known only after a read or a scrub.
- **Fix.** `ListReplicas` can ask a node to read replicas before it reports them:

| Removal | What the three holders read |
|---|---|
| Of an excess replica | Their whole replicas, at most four per node at a time. The block stays eligible for repair meanwhile. |
| Of a quarantined replica | The last 4 KiB and the footer, because one call covers many blocks. Damage elsewhere in a file goes unnoticed. |
| Of the replica that a new copy replaces | Nothing: the copy was verified as it arrived. If the block has three holders without it, the first row applies. |

- **Tests.** `HolderStateScenarioTest.emptyReplicaFilesDisplaceNoIntactCopy`, `flippedBitsDisplaceNoIntactCopy` and `purgeKeepsAReplicaOnlyIfTheHoldersFilesAreEmpty` failed without the fix.
- **Rejected.** Preferring the newest replica would only delete the other intact one. Comparing sizes at start costs one inode read per sealed file, and misses other damage.
- **Cost.** Removing an excess replica reads three, above 128 KiB with the scrubber's priority, and the block stays in the repair backlog until then. The time was not measured. Nodes of 0.3.0 needed [another fix](old-node-confirms-without-reading.md).
