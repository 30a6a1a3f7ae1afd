# A member on an old directory retired the current directories of the others

Found by an independent model tester.

## How it showed

Three members ran on old images. Two stopped with "another history", and were started on their current directories while the third kept running.
Both retired their IDs, the group had no leader, and `--restore` refused their intact directories.

## Cause

The witness check rejects a member on one peer's acknowledged index, without comparing histories. `--restore` skipped retired IDs, although
retirement only forbids voting.

## Fix

`--restore` reads a retired ID that verifies, and logs a warning. Both history errors say to stop all members first.

Before a member accepts a peer's acknowledged index, it sends the storage nodes' witnessed entries to that peer. A peer that has applied
another entry at such an index stops, and the member keeps its ID. Merely ignoring the peer was rejected without being built: with its higher term it
could win an election and overwrite the current logs.

## The same mistake elsewhere

The only other reader of the marker is the return to a previous ID at a restart, which must skip retired IDs.

## Test

`ForkedPeerTest.currentDirectoryRemainsARestoreSource` and `currentMemberKeepsItsId` failed without their fixes.

## Cost

`--restore` also accepts a directory that really was rolled back, as it does before that directory's first start.
A rolled-back member queries up to 64 storage nodes before it takes a new ID, which takes 2 s if one is silent.
