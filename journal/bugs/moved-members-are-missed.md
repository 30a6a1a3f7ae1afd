# Running nodes and gateways lost the metadata service after `replace-member`

Found by an independent model tester.

## How it showed

After a failover to moved members, no storage node sent heartbeats. A gateway failed the requests of idle users until its restart.

## Cause

A storage node asked for the members once. Each client asked once a minute, and only at the addresses that it knew itself.

## Fix

Storage nodes ask every 2 s and gateways every second. Sibling clients, such as a gateway's, share what any of them has learned.

## The same mistake elsewhere

The clients of a writer's other event loops and of `FileContext` are siblings too. Another idle client still needs one member that it knows
to run for a minute after a change.

## Test

`MemberDiscoveryScenarioTest` and `MetadataChannelTest.idleClientLearnsOfAMovedMemberFromItsSibling` failed without the fix.

## Cost

200 small calls per second to the leader with 400 nodes.
