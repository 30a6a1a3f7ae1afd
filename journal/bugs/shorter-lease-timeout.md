# Lowering `lease.timeout` ended the logs of live writers

Found by an independent model tester.

## How it showed

After a restart with 10 s instead of 60 s, a flushing writer got `LEASE_LOST`.

## Cause

A writer renews at a quarter of the timeout that it was told at its open. The new leader applied the new timeout.

## Fix

From feature level 4, a lease records its timeout, and expires after the longer of that and the setting. This also protects older clients.

## The same mistake elsewhere

Storage nodes get their heartbeat interval with each response.

## Test

`LeaseLifetimeScenarioTest.shorterLeaseTimeoutEndsNoRunningWriter` failed without the fix.

## Cost

One field per open file. A lower timeout applies only to new leases.

## After an independent model tester's attempt

A client renewed all leases at the interval of its newest one. It keeps the shortest now;
`fileWithALongerLeaseDoesNotDelayTheRenewalsOfAnother` failed without that. Leases from before finalization record no timeout.
