# A target with a hung disk held a repair for nine minutes

- **Found by** an independent model tester. The journal of a repair's target hung. The block stayed at one replica for 495 s beside two idle nodes.
- **Cause.** A copy's final sync has no timeout on the node, and the leader failed pending calls only for unreachable nodes. The scheduler skips a block while a copy of it runs.
- **Fix.** `NodeClient` also fails a node's pending calls when it reports a hung disk. That covers repairs, moves, and the copies of lease recoveries and closes.
- **Test.** `HungDiskTest.runningRepairCopyMovesToAnotherTarget` failed without the fix.
- **Cost.** Copies to the healthy disks of such a node are abandoned too. A copy that progresses slowly still keeps its block until its timeout.
