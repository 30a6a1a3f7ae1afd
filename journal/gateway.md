# The gateway

## Problem

Nothing outside the JVM could reach a cluster. Analysts need ranges and listings from Python, and ingest
processes in other languages need the durable flush.

[Resuming](gateway-resume.md) and [threads and memory](gateway-limits.md) were redesigned later.

## Choices

None of the rejected options was built, so they have reasons and no figures.

| Question | Chosen | Rejected |
|---|---|---|
| HTTP server | Jetty's core API with blocking handlers. The client API blocks, and its window gives backpressure without more code. | Netty, which the project already has: ranges, `Expect`, chunking and WebSocket fragments would have been our code. The JDK's server has no WebSocket. |
| Log protocol | WebSocket. Every language has a client, and it is duplex through proxies. | A chunked POST with a streamed response: common HTTP clients read no response before the request ends. A POST per flush with a session: it needs sticky routing and an expiry. gRPC: a second port and generated code. |
| Permissions | The gateway's node certificate names the user's subject in HELLO, so the cluster makes every decision and writes the audit record. | Checks in the gateway would duplicate the permission rules and race with renames. |
| Resuming | Resent bytes are compared with the file. | Skipping by offset alone acknowledges bytes that another writer appended. |
| `CREATE` | A temporary file and a rename, for one more Raft commit. | Writing in place, as HDFS does, destroys the old file when an upload is interrupted. |

## Measurements

`chainfs-bench/measure-gateway` on e9da989: 32 cores, 6 storage nodes on one disk, Java 17, three alternating rounds.
The flush rounds are 6 s with 10 writers. The transfers are 1 GiB, with curl as the gateway's client.

| | Java client | Gateway |
|---|---|---|
| Flush p50, ms | 0.83, 0.85, 0.85 | 1.18, 1.23, 1.08 |
| Flush p99, ms | 1.33, 1.30, 1.39 | 1.73, 1.78, 1.53 |
| Write, MB/s | 504, 401, 411 | 434, 444, 483 |
| Cached read, MB/s | 2,327, 2,664, 2,571 | 1,244, 1,708, 2,303 |

A flush gains 0.2 to 0.4 ms, against a bound of 1 ms. Reads reach 53, 64 and 90% of the Java client, against 80%.
The rise suggested compilation, but a second series on d2a16e7 disproved that: nine reads with curl gave 1,115 to 2,514 MB/s
without a trend. Their median of 1,653 is 61% of the Java client's (2,378, 3,222, 2,697). The gateway copies each byte twice
more, on one thread that also waits for each write; that has not been profiled.

In that series, `bench stream --backend gateway` wrote 448, 520 and 410 MB/s through the WebSocket, against 239, 530 and 596.
It read only 436 to 512 MB/s with the JDK's HTTP client.

## Wrong guesses

- Jetty's `UrlEncoded.decodeString` replaces invalid UTF-8, so `%E9` created a file with U+FFFD in its name.
  Its path decoder is no better a fit, because it drops the text after a semicolon. The gateway uses a strict `CharsetDecoder`.
- An admin certificate seemed enough for a gateway. It lacks the `serverAuth` purpose, so a node certificate is required.
