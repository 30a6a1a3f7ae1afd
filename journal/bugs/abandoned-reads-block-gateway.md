# Abandoned reads blocked all listings of a gateway

Found by an independent model tester.

## How it showed

The holders of an open log were down. One client listed its directory 70 times, and closed each request after 0.5 s.
Another user's listing of an unrelated directory then got no answer within 65 s.

## Cause

Only changes ended with their connection. Each abandoned listing kept a thread for `client.read.timeout`.

## Fix

The blocking steps of a read run in `MonitoredEndPoint.callReadOnly`. After 2 s it watches the socket, and interrupts the step at a disconnect.
TCP does not tell a close from a half-close, so the delay keeps clients working that close their sending side after the request.

## The same mistake elsewhere

Downloads, statuses, checksums, summaries, later pages of a listing and the open of a follower use the same method.

## Test

`AbandonedRequestIT.readThatWaitsForMetadataEndsWithItsConnection` failed without the fix.

## Cost

A client that has closed its sending side gets an error if one step takes over 2 s. Each step sets a timer; the time was not measured.

## After an independent model tester's attempt

With 40 polling clients, another user's listing still took 56 s, because each queued request got its own 2 s on a thread. The grace period now starts
when the request is queued. `queuedListingsOfClosedConnectionsShareTheirGracePeriod` covers it.
