# An abandoned `APPEND` or takeover ran after later requests

Found by independent model testers.

## How it showed

A body of 60,000 bytes hid its client's disconnect. It was stored after that client's next append, or in the file that a rename had put at
its path. After a first fix, the documented retry at a paused gateway still stored the body twice, in 12 of 20 rounds.

A stream with `recover=true` that its client had ended with a Close frame, or behind data, fenced the next attempt.

## Cause

TCP delivers a close only after the data, and the gateway looked 8 KiB ahead. It parsed no WebSocket frame before the file was open.

## An incomplete fix

`PendingAppends` makes every change wait until earlier appends at or below its normalized paths have opened their files. It misses changes
that bypass the gateway, and after a pause the requests are parsed in any order.

Three options were rejected without being built. Refusing an append that has waited would fail live clients in each failover.
Staging the body would need `Concat`, which asks for more permissions than an append. A buffer in memory has no room for thousands of requests.

## Fix

An `APPEND` opens its file, and then reads its body into an `InputSpool`, a temporary file. It writes only if the connection is still open at the end of the body
or after 16 MiB, which is more than the socket buffers hold. The client was then connected while the gateway held the lease.

A takeover parses the frames that have arrived before it starts the recovery, and goes on reading meanwhile. Its data goes to a spool, and a Close frame
or a disconnect interrupts it. A close that is still in the network at that time comes too late, as for any request.

## The same mistake elsewhere

`CREATE` publishes only after its whole body. Streams without `recover=true` fence no other writer, and still store what precedes their Close frame.

## Test

`PendingAppendsTest` failed without the first fix. In `AbandonedRequestIT`, `largeAppendDoesNotFollowAChangeThatBypassesItsGateway` and the three
tests named `takeover…` failed without the second.

## Cost

Concurrent appends to one file open it in order. The gateway needs up to 16 MiB in `java.io.tmpdir` for each running append, and copies those bytes twice;
the time was not measured. An append that is interrupted within them leaves an empty prefix. A proxy or socket buffers that hold more than 16 MiB can still hide a close.

## The abandoned `APPEND` still took the lease

A review of the code found that it opened its file before it read the body. That set the modification time, and ended the last writer's right to resume.

`PrefetchingSource` now spools the bytes that arrive before and during the open, so the close behind them refuses or interrupts it. It never waits for the body,
so a slow client delays no other change. `largeAppendTakesNoLeaseAfterALaterWriter` failed without it. A spool can now reach 32 MiB.
A close that is still in the network, or behind more than 16 MiB, comes too late: the request is then an interrupted append with an empty prefix.

## A close behind more than the spool (open above 64 MiB)

With 40 MiB in a proxy, the gateway stored a prefix after the client's later changes. Until the close arrives, it receives the same bytes as from a connected client,
so no spool smaller than the whole body is safe.

**Failed attempt.** An `APPEND` spooled its whole body. An independent model tester found two regressions in plain use, so that was undone:

- The whole copy to the cluster fell into the client's wait for the response, 60 s in Hadoop. `hadoop fs -appendToFile` of 256 MiB with a copy of 85 s failed and left a prefix. It succeeds in 0.3.0.
- Nothing bounded the use of `java.io.tmpdir`. Under a quota of 1 MiB, the gateway spooled 400 MiB before it refused the request.

**Partial fix.** The spool is bounded again, at 64 MiB instead of 16 MiB. That exceeds the socket buffers of a direct connection: those of a paused gateway held 4 to 7 MiB on loopback,
and that kernel lets them grow to 36 MiB. The old bug remains if a proxy, or larger socket buffers, hold more than 64 MiB before the close.

**Test.** In `AbandonedRequestIT`, `appendThatAProxyHasBufferedDoesNotFollowALaterChange` passes with 40 MiB, and `bufferedAppendThatExceedsTheSpoolDoesNotFollowALaterChange` is expected to fail with 136 MiB.
`longAppendStoresBytesBeforeItsBodyEnds` fails with an unbounded spool.

**Cost.** The capacity is renewed once the file is open, so an `APPEND` can use 128 MiB of `java.io.tmpdir`, whatever its quota. If the body ends with the spool, that copy falls into the wait for the response:
by arithmetic, 60 s need 1.1 MiB/s for 64 MiB and 2.2 MiB/s for 128 MiB. A complete request whose close is still in the network is executed, like any other request.

## Streams

Streams still do not wait for `PendingAppends`. An abandoned append stores nothing in either order, and waiting would only let it take the lease first.

**Open.** A stream with `recover=true` has the same bound of 64 MiB, so more data can hide its close. `AbandonedRequestIT.takeoverEndsWithACloseFrameBehindAFullSpool` is expected to fail.

## Final fix

Both open cases above are closed, and the spool, `PendingAppends` and `PrefetchingSource` are deleted. An `APPEND` is staged and published in one log entry, and a takeover is bounded by a
ping: see [the design](../atomic-append.md). `AtomicAppendIT`, `StagedAppendTest`, `TakeoverTest` and the takeovers of `AbandonedRequestIT` test it.
