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
