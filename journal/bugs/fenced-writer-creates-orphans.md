# A fenced writer created deleted replicas again

Found by an independent model tester.

## How it showed

An idle writer's lease was recovered, and its nodes restarted. Its flush failed correctly, but left three replicas that raised the
quarantine alert.

## Cause

A node keeps the tombstones of deleted replicas only in memory.

## Fix

At its first registration, a node stops creating replicas whose IDs were issued before it. Writers already handle that refusal, for evicted
tombstones.

Rejected: deleting unknown replicas of a revoked pipeline, because absence is not a deletion.

## The same mistake elsewhere

Copy targets are created through the same check, and repair allocates new ones.

## Test

`LeaseLifetimeScenarioTest.fencedWriterCreatesNoReplicaOnRestartedNodes` failed without the fix.

## Cost

A pipeline that was allocated but not opened before a member's restart is allocated again.
