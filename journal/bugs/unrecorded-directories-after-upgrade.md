# The leader misjudges new nodes after an upgrade

Found by an independent model tester.

## Cause

A node's directories were recorded only when it started at feature level 4, and an upgrade has no restart after its finalization.
Until then `LocationCheck` compared hosts alone. Checkpoints of 0.3.0 do not list replaced volumes either.

| How it showed | State | Test |
|---|---|---|
| A node without its mount registered as new, after another host had taken its address. | Fixed: a record is skipped only if its successor at the address has the same host. Two nodes of one host that exchange addresses are recognized by their recorded directories. | `UnrecordedDirectoriesTest.emptyNodeIsRefusedAfterAnotherHostHasTakenTheAddress` failed without the fix. |
| A new node with its own directories is refused while another node of its host is down. | Fixed: heartbeats carry the directories, and the leader commits `RecordDirectoriesCommand` for a record without any. | `UnrecordedDirectoriesTest.newNodeWithOtherDirectoriesJoinsOnTheHostOfAStoppedNode` failed without the fix. |
| A disk that was wrongly declared replaced under 0.3.0 is refused when it returns. | The refusal stays, because the directory could be a mount point that 0.3.0 formatted. It now names this case. | `MountPointTest.refusalOfAVolumeThatTheJournalHasForgottenExplainsItsReturn` failed before. |

A node that has been down since before the finalization is still compared by its host.

## Cost

Each heartbeat repeats the paths. A record without directories whose address moved to another host now makes new nodes on its old host need a declaration, until it is decommissioned.
