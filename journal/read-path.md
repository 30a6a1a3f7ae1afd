# Read path

**Problem.** A client runs on one event loop, yet must read several GB/s, pass a frozen replica in
well under a second, and never mix bytes that lease recovery discarded with those of a later append.
These choices rest on reasoning and simulated tests; their throughput is not compared.

| Question | Rejected | Chosen |
|---|---|---|
| Where to verify checksums | On the event loop, where all streams and flushes would queue. On the reading thread, where a corrupt answer would win the hedge first. | An injected executor above 128 KiB. The reading thread makes the only copy. |
| When to hedge | A fixed delay, which triples the traffic when every node is slow. | Four times the average latency of winning answers. With 400 ms on all nodes, 50 simulated reads need fewer than 56 requests. |
| Which replica | One per block, which limits a stream with large blocks to one connection. | 4 MiB stripes, with a stable rotation per client. |
| Long-poll duration | Seconds: a frozen or superseded member looks like an idle file for that long. | 400 ms, at the cost of 2.5 metadata reads per second per idle follower. |
| Detecting discarded bytes | Comparing file lengths, which an append defeats. | Comparing the ID and sealed length of each formerly open block with the highest delivered offset. |

## Memory of many streams

300 streams read round-robin exhausted the direct memory of `-Xmx512m`. The budget had three gaps: the range that a caller
waited for was exempt whatever its size, and a delivery's permits were returned at EOF, and when idle, while the stream
still held the buffer.

| Option | Result |
|---|---|
| Wait for permits | Not built. One thread that alternates between streams would wait for itself. |
| Exempt only the requested bytes | Bounds memory, but the first streams keep the whole budget. |
| That, with equal shares and at least 32 KiB per request | Chosen. 300 streams pass under `-Xmx128m`, where e5083e0 fails. |

## Transfer loops

Once each connection did its I/O on its owner's loop, all bulk reads of a client, and so of a Hadoop file system
instance, shared one core with its flushes. Each storage node's bulk connection now lives on a transfer loop, which also
verifies the checksums; that replaces the executor of the first table. By the code, a range takes two thread handoffs
in the client instead of the four of e5083e0. Moving a whole stream to another loop was rejected, because one stream would
stay limited to one core. **The throughput of this change was not measured.** `chainfs.client.bulk.threads=1` approximates
the design without it.

## Profile of open and read

CPU samples of `bench metadata --operations create,read`: 64 threads, 1 KiB files, 3 storage nodes, 8 cores of a busy
host. The run's cleanup took 14% of the samples, and compilation 6%.

| Threads | Samples | Largest parts |
|---|---|---|
| Client loops | 26% | `send` 9%, waking callers 6% |
| Metadata loops | 20% | `send` 9% |
| Storage loops | 14% | `send` 4%, waking disk threads 2% |
| Disk threads | 11% | Waiting and waking 4%; `open`, `pread` and `close` 4% |
| Callers | 8% | Waiting 4% |

No Java method had more than 0.4%: the cost is system calls and about ten wake-ups. Fetching a small file inside `open`
would save two of them. It was not built, because `open` would then wait for storage nodes and read files that nobody reads.
