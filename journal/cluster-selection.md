# Keeping a client in the cluster that its URI names

## Problem

A client merged the member in its URI with `metadata.addresses` and checked no identity. When the URI's leader paused for
half a second, the client asked the next address who leads, and sent a delete to another cluster.

## Options

| Option | Why not |
|---|---|
| Ignore `metadata.addresses` when the URI has an address | A documented setup, one member in the URI and all in the list, could no longer start while that member is down |
| Use the list if it contains the URI's address | Trusts a list that mixes two clusters, and an address that another cluster takes over later |
| Put the UUID in every request | Changes every message, and misses chain frames |
| Put the UUID in `HELLO` | The simulator has no `HELLO`, so it would not run the check |
| A separate first frame, added by a `Network` decorator (chosen) | |

The client sends only `GetMemberStatus` until one answer identifies the cluster: that of the URI's member, or of a member whose
group includes it. This costs one round trip, which runs in the background at `connect`.

A refusal has the code `UNAVAILABLE`, not `WRONG_CLUSTER`, so one foreign address in a list does not fail calls that another
member can serve. The cost is that a client of a reformatted cluster waits for its timeout before it names the cause.
`admin members` asks without the UUID, because a member without state cannot confirm one and must still be listed.
