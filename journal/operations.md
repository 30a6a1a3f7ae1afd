# Status page, reloading and key rotation

## Status page

Only the leader rendered the page, so it showed nothing when it mattered: no dead member, and no page without a quorum.

| Option | Verdict |
|---|---|
| Followers redirect to the leader | The browser hangs on a frozen leader. |
| Followers fetch a report per request | The page waits for a timeout during a failover, and the history ends with each leader. |
| Every member polls every 2 s and renders its cache | Chosen. It costs 12 small calls per 2 s with three members. |

"No flushes" at one flush per second came from reading only each node's last heartbeat, which covers 250 ms. The leader
now sums 4 s of heartbeats. Percentiles of heads cannot be merged, so the page says that its p99 is the worst head's.
A screenshot showed 358 flushes/s after a failover under a steady 200: the first heartbeats cover the election too, and are now skipped.
The page still has no script. A CSS animation with a delay reveals the warning that it has stopped refreshing.

## Reloading

Watching the files was rejected: a half-copied key and certificate would be loaded, and nobody would see the error. An RPC
reports per server. A server first runs a handshake with itself, because a `ca.pem` of another CA loads without an error
and would cut the server off, the next reload included.

## Revocation

The JDK's revocation checker refuses every certificate once its CRL is outdated, which turns a forgotten job into an
outage. A path checker of our own only looks up the list. A list in the replicated state would need no copying, but
could not protect the Raft port of a member without a quorum, and would not work with another PKI.

## Token key rotation

Keeping the old key for the tokens' lifetime would leave a leaked key useful for an hour. Clients already replace refused
tokens, so the old key is dropped at once, two heartbeats after the new one is announced.

Wrong guess: that only metadata signs. Nodes sign the lengths that readers record in metadata, so an open could fail with
`PERMISSION_DENIED` during a rotation. A merge conflict showed this, not a test. Readers now ask the member again.

## Bug: a stop by SIGTERM left no log line

A log ended in the same way after SIGTERM and after SIGKILL, because the shutdown hook logged only failures. Members, storage nodes, gateways and mounts now log the signal and the duration of their shutdown.
`ShutdownLogIT` covers the first three, and failed without the fix.
