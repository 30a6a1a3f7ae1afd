# A brief disk hang left an intact open replica invalid

- **Found by** a model tester. Two members of a log died while the third's data disk completed no sync for a few seconds. The flush never returned, and `fsck` called the block missing until that node restarted. With fan-out, a hang on all three members did the same.
- **Cause.** `ReplicaTable.requireWritableVolume` reports an intact replica, so that the rebuild moves it to another disk. Only a registration makes an open replica valid again, and only the store's return of an unavailable replica requested one. This replica had never been unavailable.
- **Fix.** The table remembers these replicas. Each heartbeat checks them, and one whose volume is no longer blocked takes the path of a restored replica.
- **Rejected.** A stricter guard on the number of live sources: a node cannot know that, and with fan-out all members decide at once.
- **Test.** `BriefDiskHangScenarioTest`.
- **Cost.** If the disk recovers before the rebuild has deleted the replica, the node registers again, which ends its streams once. The replica is not readable during the hang.
