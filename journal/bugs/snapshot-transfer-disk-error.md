# A member whose disk filled during a snapshot transfer stayed ready

An independent model tester found it. The member stored no entry and answered `/ready` with 200, because `SnapshotReceiver`'s error went only to the leader, which retried.
An I/O error of the receiver now stops the process, like one of the log. A chunk that is damaged or out of order still ends only the transfer.

Errors of vote writes and of the file of acknowledgments went only to the peer too, and are now fatal. Those of the installation already were.
`SnapshotTest.diskErrorDuringATransferStopsTheReceiver` failed before.

A review of the code found a way to fill that disk: the count of log bytes started at 0 in each process, so a member that restarted often never purged.
Each start now purges what `metadata.snapshot.log.size` does not retain. `SnapshotTest.memberThatRestartsOftenPurgesItsLog` failed before. Neither fix changes a format, and no cost was recorded.
