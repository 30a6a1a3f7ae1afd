# The scrubber never returned to old replicas

Found by an independent model tester.

## How it showed

While new replicas arrived faster than it read, damage to an old one stayed undetected.

## Cause

A pass followed ascending replica IDs without an end.

## Fix

A pass ends at the highest ID that existed at its start.

## The same mistake elsewhere

`ReplicaVerifier` iterates over a copy of its set. The leader's cursors belong to the repair jobs, and are described with them.

## Test

`StoreFaultTest.scrubberReturnsToOldReplicasWhileNewOnesArrive` failed without the fix.

## Cost

A new replica waits for the next pass.
