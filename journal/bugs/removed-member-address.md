# A server at a removed member's address captured the storage nodes

Found by an independent model tester.

## How it showed

The spare machine ran a trial restore. At the next failover all nodes registered with it, and the live group stopped.

## Cause

`MemberSelector` never forgot an address.

## Fix

An address that one leader's status listed and a later one omits is dropped. Configured aliases stay, and a follower's view drops nothing.

## The same mistake elsewhere

Clients and nodes use the same class. A process that starts with the address in `metadata.addresses` still tries it.

## Test

`MetadataChannelTest.memberThatTheLeaderNoLongerListsIsForgotten` failed without the fix.

## Cost

None.
