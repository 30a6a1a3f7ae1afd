# A paused Flink restore truncated checkpointed records

Found by an independent model tester.

## How it showed

A TaskManager was paused in its restore. Another took over and completed checkpoints. The first then continued, truncated the file, and the
job could not be restored again.

## Cause

Every attempt continued the same staging file, so a late restore could not tell a successor's bytes from uncheckpointed ones.

## Fix

An attempt writes to a part of its own, and a checkpoint lists all parts. No attempt extends an earlier part, so every restore of it
truncates to the same length. A commit concatenates the parts into a file that no checkpoint names, and renames that.

Rejected: a restore that truncates nothing, because Flink's contract tests require the truncated file. They also require a single file after
a restore, so the new part starts with the first write. A concat into the first part would expose the whole content to a late truncate.

## The same mistake elsewhere

A late commit finds no parts, or concatenates the same ones. `create` with `OVERWRITE` is documented to take a file over.

## Test

`FlinkFileSystemIT.lateRestoreOfAnEarlierAttemptDestroysNothing` failed without the fix. `stateOfVersion1Restores` covers checkpoints of
0.3.0.

## Cost

The state has version 2, which the connector of 0.3.0 refuses. Each restore that writes adds a hidden file, and three mutations to the
commit.

## After an independent model tester's attempt

The first version lost data under a retention policy. It left earlier parts closed, so they expired, and the commit took any missing part
for an earlier commit. A restored stream now holds their leases, and such a commit fails. `earlierPartStaysOpenSoThatRetentionSkipsIt` and
`commitWithoutAnEarlierPartFails` failed on that version.

## A commit needed a spare quota entry

It created the target of its concat, which failed with `QUOTA_EXCEEDED` in a full directory. It now renames the first part to that name, which no checkpoint has either.
`restoredFileCommitsWithAFullEntryQuota` failed before, and three more tests cover commits that were interrupted between the steps. Each part still counts as an entry until the commit.
