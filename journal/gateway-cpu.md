# The gateway's CPU time per flush

## Problem

With 2,000 writers a flush cost the gateway about 100 µs of CPU time, against a target of 50.

All figures are from a busy host, with a load average of 30 to 60 on 32 cores. The gateway had two cores, and the driver and three storage nodes shared two more:

    chainfs bench wal --backend gateway --uri http://ADDRESS --server-pids GATEWAY_PID \
        --writers 2000 --interval 200ms --warmup 20s --duration 15s --roll-interval 0s

## What the profiles showed

1. Half of the samples were in Jetty's pool. Jetty declares every WebSocket read as blocking, so each message moved to another thread, and its socket was read a second time in vain.
   `InlineReadEndPoint` runs one read of an appender on the selector's thread, and returns to the pool after a large read.
2. Then 43% of the samples were in the C2 compiler, and 7% in `Invokers.maybeCustomize`. Jetty binds a method handle to each connection, and after 127 calls the JVM generates a class for that handle.
   The launcher turns class unloading off, so those classes could also never be freed. It now sets `MethodHandle.CUSTOMIZE_THRESHOLD=-1`.

| Single runs under `perf` | µs per flush |
|---|---|
| Before | 94 |
| Inline reads | 96 |
| Inline reads, no customization | 62 |

| Three alternating runs | µs per flush |
|---|---|
| Before | 102, 101, 125 |
| Both changes | 55, 64, 63 |

The second change was not measured alone. At five messages per second, the 127th call falls into the measured window, so its gain here is the cost of 2,000 new connections, not of a steady state.

## Wrong guess

Inline reads seemed to gain nothing. The pool's samples had fallen by half by the last profile, but in the second run the compiler took what they saved.

## What remains

The target is missed on this host. System calls take 39% of the samples. The largest is the write of each ack, 20%, which on loopback includes the receiver's TCP processing.
No other single part is large. Moving appenders onto the client's Netty loops would save the last handoff and Jetty's frame queues, at the price of a second HTTP server; it was not built.
