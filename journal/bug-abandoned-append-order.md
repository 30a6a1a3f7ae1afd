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

## A close behind more than the spool

With 40 MiB in a proxy, the gateway stored a prefix after the client's later changes. Until the close arrives, it receives the same bytes as from a connected client, so no smaller
spool than the whole body is safe. An `APPEND` now spools all of it once the file is open. `appendThatAProxyHasBufferedDoesNotFollowALaterChange` failed without that.

The body must fit into `java.io.tmpdir`, or the request fails without storing anything. Its bytes reach the cluster only after its end, so the client's response timeout, 60 s by default in Hadoop, must cover that copy; not timed.
`WebHdfsIT.appendThatLosesItsGatewayGetsNoSuccessAndCanBeRepeated` waited for a prefix of an incomplete body, and now requires that there is none.
A complete request whose close is still in the network is executed, like any other request.

## Streams

Streams still do not wait for `PendingAppends`. An abandoned append stores nothing in either order, and waiting would only let it take the lease first.

**Open.** A stream with `recover=true` still spools only 16 MiB, so more data can hide its close. `AbandonedRequestIT.takeoverEndsWithACloseFrameBehindAFullSpool` is expected to fail.
