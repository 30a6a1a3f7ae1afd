# A node that was replaced before finalization returned from its mount points

Found by an independent model tester.

- **How it showed:** nodes first ran in bare mount points, and their disks were declared at feature level 3. After finalization, a start without the mounts was accepted, and a file that closed then was missing after the mount.
- **Cause:** `NodeSuccession` records replacements only from level 4, and `LocationCheck` took a missing relation for permission.
- **Fix:** at level 4, a node without a record, or with a replaced one from an earlier level, needs a declaration to displace a node of its host that has no recorded predecessor.
- **Test:** `UnrecordedDirectoriesTest.nodeWhoseReplacementWasNotRecordedNeedsADeclaration` failed without the fix for the node with a record.
- **Cost:** a removed node needs a declaration to return at an address or path that another node of its host has taken.
- **Simulator:** `NoUnexplainedExits` reported that refusal as a violation, when a decommission had let a new node join in the mount points. It now accepts that refusal. Two seeds reached it after a [late registration](bug-late-registration-stops-successor.md).
- **Second fix:** the same rule covers a record from an earlier level whose paths a node at another address uses. Heartbeats carry the start time and the separate mounts, so no restart is needed after the finalization. `nodeWhoseUnrecordedReplacementHasAnotherAddressNeedsADeclaration` and `heartbeatRecordsTheEvidenceAgainstMountPoints` failed without it. If containers on one host have equal paths, one that has been down since before the finalization needs a declaration while another is down.
- **Open** (`copiedOriginalIsRefusedBeforeFinalization` and `staleDeclarationIsRefusedBeforeFinalization` are expected to fail): such a start is accepted until the node has run at level 4. Without any mount the node has no evidence. A member of 0.3.0 must reach the same replicated state, so that state cannot hold any, and the leader's memory does not survive the power loss after which mounts go missing.
