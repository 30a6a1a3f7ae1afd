# Credits and liveness on storage nodes

## Problem

`Backpressure` paused sockets. That delayed pings and unrelated streams, so overload looked like failure, and stalled
writers probed three nodes, each of which scanned all its streams. 64 greedy streams raised other logs' p50 from 3 to 400 ms.

## Decisions

| Question | Rejected | Kept |
|---|---|---|
| Who shares the budget? | All open streams: beside 500 light logs, a 256 KiB record would take 32 round trips | Backlogged clients, and then their backlogged streams |
| Can credit be taken back? | No: streams that were busy in turn would keep 16 MiB each | The latest ack holds; the node enforces only the highest limit |
| How does a writer learn of a stall? | Probes | Acks without progress, from a list of the streams that wait |
| How is a local pause told from a silent peer? | Measuring pauses and extending timeouts | Counting timer ticks instead of time |
| Which copy starts first? | Arrival order | The shortest, except for repair |

## Wrong guesses

- 64 KiB of unaccounted credit per stream seemed harmless. With 2,000 writers on four nodes pinned to one core, a ping
  between nodes took 12.6 s, probably behind that credit. The initial credit is now 16 KiB, and idle windows add up to at most
  four budgets, or 4 KiB per stream. The ping was not timed again.
- Reporting a silent link to the leader at once made it replace two members where one was cut off. Links are now
  reported about 250 ms after the unanswered ping.

## Result

One run of 3 s on 12 local nodes, at eeabb58. One client with 64 asynchronous streams of 60 KiB records offered 983 MB/s
and stored 357. The p50 of 20 ordinary logs rose from 1.1 to 1.9 ms, and their p99 from 2.9 to 5.4 ms. No chain was rebuilt.

Three alternating runs with 492 MB/s offered. On e5083e0 the ordinary logs had a p99 of 36, 50 and 64 ms, and the greedy
streams fell seconds behind. On 5d98cda the logs had 11, 13 and 12 ms, and the greedy streams 15 ms. That is three times
the p99 of 60 logs alone. At this lower rate the greedy streams probably stay logs and share the log device's writes.
