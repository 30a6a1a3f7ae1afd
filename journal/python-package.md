# The Python package

## Problem

Ingest processes outside the JVM had to implement the stream protocol. The example script waited for each ack, knew one gateway,
hung on a frozen one, and could neither roll nor take over.

## Choices

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Writing the logic once | Coroutines on `websockets`. The blocking form runs them on one background thread. | A state machine with two drivers: the blocking driver needs a thread anyway, because an idle writer must answer pings and resume before its lease expires. |
| The cost of that thread | `write` and `flush` touch only a buffer and a queue of futures, so a flush has one handoff each way. Iterators decode on the caller's thread, from a queue. | Running each call on the loop: two round trips for each flush, and an interrupted `write` could append later. |
| When bytes are sent | At once. The sender takes whatever has accumulated. | At `flush`: it needs a threshold, and saves no handoff. |
| Detecting a frozen gateway | Our own ping after silence, with unlimited transport buffering; the writer's buffer is the bound. | The library's keepalive. Its ping first waits for the send buffer, which a frozen peer never drains. |
| A gateway that is cut off from the cluster | A timeout for acks, because it still answers pings | Waiting for its `client.write.timeout`, which can outlast the lease |
| Rolling | Open the successor, close the predecessor, switch. A refusal changes nothing. | Renaming through WebHDFS, whose unknown outcome needs its own recovery. Any other client can rename an open log. |
| Following a directory | The gateway relays the Java `DirectoryFollower`. The client keeps one position for each file, so the gateway stays stateless. | One stream for each file: 2,000 connections and threads for each consumer. |

## What the design review found

- A resume named its file by path, so a rotation followed by a gateway's crash fenced a healthy writer. A resume now also names the file ID.
  The gateway looks it up only after a refusal, and the writer ID still decides. `test_resumes_a_renamed_file` covers it.
- A first draft had `follow(until_closed=True)`. A lost connection closes a writer's file, so that would have been an early EOF in every failover. It was removed.
- An unanswered first attempt may hold the lease. The writer closes such attempts only when it meets `LEASE_HELD`, which also covers one that a gateway runs late.

## Measurements

`clients/python/benchmarks/measure_logs.py` on four cores of a busy host, which also ran the gateway and three storage nodes. Latencies count from the due time, so they include the overshoot of `time.sleep`.

| One writer at 5 ms, p50 in ms | Java client | Python, blocking |
|---|---|---|
| Before [the gateway's inline reads](gateway-cpu.md) | 1.06, 0.96 | 1.71, 1.68 |
| After | 0.91, 0.83 | 1.48, 1.41 |

That is 0.57 ms more than Java, against a target of 0.5. In one run of 2,000 asyncio writers at 2 s, a flush took 1.70 ms at p50 and 10.2 at p99, and one consumer had each record 1.95 and 12.2 ms after its due time.

An earlier run of that load resumed files that it had just closed. The busy loop timed out although the last ack had arrived, and its ping then raised the close before that ack was read.
`test_delivers_a_last_message_that_arrives_just_before_a_ping` failed without the fix.
