# A block stayed on three nodes in maintenance

- **Found by** an independent model tester. Rebuilds moved a log onto three running nodes in maintenance. Nothing copied it when the others returned, a renewal of the maintenance succeeded, and the file was missing after the stop.
- **Cause.** `BlockHealth` required a holder outside maintenance only if there already was one, and `MaintenanceCheck` skipped renewals.
- **Fix.** At most two holders count if all are in maintenance, a block is assessed when it is sealed on such a node, and a renewal on a reachable node is checked.
- **Tests.** `HolderStateScenarioTest.blockThatWasRebuiltIntoMaintenanceIsCopiedOut` fails without the fix. `maintenanceOfTheLastAvailableHolderIsNotRenewed` covers the renewal.
- **Cost.** One copy per such block. An open block is copied only once it is sealed.

## The last holder entered maintenance while it was down

- **Found by** an independent model tester. The node returned, nothing was copied, and the three planned stops left the files unreadable.
- **Cause.** `MaintenanceCheck` accepts an unreachable node, and `NodeScanner` did not assess the blocks of a node in maintenance.
- **Fix.** It scans such a node if at least three are in maintenance. A new leader does the same.
- **Test.** `PlacementRepairTest.blockIsCopiedIfItsLastHolderEntersMaintenanceWhileUnreachable` fails without the fix.
- **Cost.** A scan of the node's replica index, not measured.

## `--wait` returned before the copies

- **Found by** a review of the code, and shown on real processes. `admin maintenance --wait` returned while all three holders of a block were in maintenance.
- **Cause.** It waited only for the node's streams.
- **Fix.** It also repeats `MaintenanceCheck` until no readable block of the node lacks an available holder outside maintenance, and prints that block.
- **Test.** `MaintenanceWaitIT` failed without the fix.
- **Cost.** Two protocol fields, and a scan of the node's replica index per poll, not measured. A leader of 0.3.0 makes no such check.
