# A node that was replaced before finalization returned from its mount points

Found by an independent model tester.

- **How it showed:** nodes first ran in bare mount points, and their disks were declared at feature level 3. After finalization, a start without the mounts was accepted, and a file that closed then was missing after the mount.
- **Cause:** `NodeSuccession` records replacements only from level 4, and `LocationCheck` took a missing relation for permission.
- **Fix:** at level 4, a node without a record, or with a replaced one from an earlier level, needs a declaration to displace a node of its host that has no recorded predecessor.
- **Test:** `UnrecordedDirectoriesTest.nodeWhoseReplacementWasNotRecordedNeedsADeclaration` failed without the fix for the node with a record.
- **Cost:** a removed node needs a declaration to return at an address or path that another node of its host has taken.
- **Simulator:** `NoUnexplainedExits` reported that refusal as a violation, when a decommission had let a new node join in the mount points. It now accepts that refusal. Two seeds reached it after a [late registration](late-registration-stops-successor.md).
- **Second fix:** the same rule covers a record from an earlier level whose paths a node at another address uses. Heartbeats carry the start time and the separate mounts, so no restart is needed after the finalization. `nodeWhoseUnrecordedReplacementHasAnotherAddressNeedsADeclaration` and `heartbeatRecordsTheEvidenceAgainstMountPoints` failed without it. If containers on one host have equal paths, one that has been down since before the finalization needs a declaration while another is down.
- **Third fix:** below level 4, the leader keeps each node's mounts and start time in memory, from its registration and heartbeats, and applies the checks of level 4. They count only for the recorded boot, so a node that was rolled back to 0.3.0 is not judged by them. `copiedOriginalIsRefusedBeforeFinalization`, `staleDeclarationIsRefusedBeforeFinalization` and `heartbeatGivesANewLeaderTheEvidenceBeforeFinalization` failed without it. Real processes at level 3 refused the original, and accepted a node's rollback to 0.3.0 and its second upgrade. The declarations of level 4 are now needed earlier.
- **Open** (`copiedOriginalIsRefusedByANewLeaderBeforeFinalization` and `staleDeclarationIsRefusedByANewLeaderBeforeFinalization` are expected to fail): such a start is accepted if the leader has changed since the node stopped, or if either ran 0.3.0, which neither reports nor checks mounts. Without any mount the node has no evidence. Members chain every write of the state into a digest, so a record that 0.3.0 does not write would make them diverge.
- **Rejected, not built:** encoding the evidence in the boot ID, which 0.3.0 does record, because its 63 random bits cannot also hold a tag, the mounts and a time; and a file per member outside the state, which a snapshot transfer or a rejoin would lose.
- **Also open**, found by an independent model tester (`nodeThatWasFormattedBeforeTheMountIsRefusedBeforeFinalization` is expected to fail): below level 4, a node that was formatted in the mount point and then replaced is accepted under any leader. The evidence in memory covers only the same storage ID. No fix was built: applying the rule for unrecorded replacements at level 3 could refuse valid starts, because no record has directories there, and a succession in memory would repeat `NodeSuccession` and end at each election.
