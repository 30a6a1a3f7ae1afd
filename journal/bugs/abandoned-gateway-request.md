# The gateway executed requests whose client had disconnected

Found by an independent model tester.

## How it showed

A client timed out during a metadata restart, closed its socket and continued. Its old `TRUNCATE`, `DELETE` or `CREATE` then destroyed a
confirmed upload, for up to 11 of 30 clients. A paused gateway likewise ran a dead `recover=true` handshake, and fenced its client's retry.

## Cause

Jetty does not read a socket while its request runs, so nothing noticed the close, and the call kept retrying.

## Fix

`MonitoredEndPoint` reads up to 8 KiB ahead, below TLS, before and during each blocking change. At the end of the input it refuses the call or
interrupts it, which ends its retries.

TCP delivers a close only after the body. `CREATE` publishes after the whole body, but a large `APPEND` must open its file before it can read
on. `PendingAppends` therefore makes the gateway's later changes of that path wait for the open.

That order was not enough: see [the later fix](abandoned-append-order.md).

## The same mistake elsewhere

The open of a WebSocket writer uses the same guard, so abandoned resumes also release their threads. Reads were [covered later](abandoned-reads-block-gateway.md).
An attempt that was sent before the close, or by a gateway that pauses between the check and the send, can still be applied, like any request in a network.

## Test

Three tests of `AbandonedRequestIT` failed without the fix.

## Cost

A client that closes only its sending side before the response is refused. If an interrupted open was applied and its response is lost, the lease stays until it expires.
Each change makes a few more reads of its socket; the time was not measured.
