# Repair could not combine intact chunks within 512 KiB

Found by an independent model tester.

## How it showed

One flipped bit in a different chunk of each replica made the block unreadable for good.

## Cause

`ReplicaCopy` asked each source for a whole range, which each refused.

## Fix

If all sources fail and one reports a wrong checksum, the range is halved, down to single chunks.

## The same mistake elsewhere

Rebuilds and lease recovery use the same class. A client already shortens its range after a checksum error.

## Test

`LastCopiesScenarioTest.repairCombinesTheIntactChunksOfThreeDamagedReplicas` failed without the fix.

## Cost

Up to eight more rounds of reads for such a range.

## After an independent model tester's attempt

A bad sector gives `DISK_FAILED` instead of a checksum error, and splits the range now too.
`ReplicaCopierTest.rangeWithABadSectorIsSplitIntoChunks` failed without that.
