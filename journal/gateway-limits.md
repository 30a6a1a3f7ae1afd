# The gateway's threads and memory

## Problem

One pool of 512 threads served requests and streams, and no buffer was tied to the heap. These runs were local, on a
loaded 32-core host. They count outcomes and are not timings.

| Load | 0.2.0 | Now |
|---|---|---|
| 600 idle transfers | Further requests get no answer | Streams and requests work |
| 2,000 writers send 120 KB while a node is paused, `-Xmx512m` | `OutOfMemoryError`; 6 writers hang | All are acknowledged; 232 MiB of direct memory |
| 5,000 incomplete headers of 60 KB, `-Xmx256m` | `OutOfMemoryError`; no answer afterward | Refused; requests work |
| 16 downloads, `-Xmx64m` | Connections are reset | All complete |

## Choices

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Threads | Transfers are asynchronous. Blocking client calls run on four executors: requests, listings, appenders, followers. | A second blocking pool protects logs, but 512 idle transfers would still stop WebHDFS. Virtual threads need Java 21. |
| Buffers | 32 KiB instead of 256, so that a count of transfers bounds the memory. A stalled stream keeps its input buffer. | Charging each buffer needs a way to make Jetty wait for one. |
| Headers | The parser charges bytes beyond 1.5 KiB to a shared budget, at 32 times their size. | Reserving the worst case allows 64 connections in 256 MiB. A lower limit refuses valid paths. |
| Flushes | At most 32 pending per stream; later messages share one. | One future per message grows with the window, by one per byte at worst. |

## Wrong guess

With the gateway's own buffers bounded, 16 downloads at `-Xmx96m` still all failed, at 95 MiB of direct memory. Two transports
had 8 Netty arenas each, with chunks of 4 MiB. One arena per 128 MiB alone lowered that to 48 MiB, and a single download's
from 68 to 32. Tests on few cores never saw it.

## Conformance

`applications/webhdfs` sends 135 requests to HDFS 3.5.0 and to the gateway. 125 answers agree in status, exception and
fields; the file of requests explains the other 10.

Of the 187 cases in Hadoop's contract tests on `webhdfs://`, HDFS passed 162, failed 17 and skipped 8. Six of its failures
are only its minimum block size. The gateway passes 169. It skips 9 that also fail on HDFS, 8 that the contract's options exclude, and `testSyncable`, which
needs the status of an unfinished upload.

- Answering a read beyond the end with `EOFException` passed three more cases, but Hadoop's client then returned -1 for a
  valid offset. The gateway answers `IOException`, as HDFS does.
- Redirecting every `OPEN`, as HDFS does, would have given curl and the JDK's client an empty body instead of the file. Only the
  user agent `Ruby` is redirected. Ruby's gem was not available, so only that answer is tested.

## Read rate: no gain

A download is limited by one thread, which copies each buffer and writes it to the socket. Commit e8b95c4 sent the client's
buffers without that copy. These are local diagnostics on a loaded host: three alternating rounds of six reads of 500 MB with curl.

| | With the copy | Without |
|---|---|---|
| Median of each round, MB/s | 2,080, 1,828, 1,781 | 1,842, 2,067, 1,582 |
| That thread's CPU time, ms per GB | 417, 475, 473 | 449, 408, 374 |

The rates overlap, so the change was reverted. curl itself uses about 280 ms per GB. The ratio to the Java client was not measured
again on a quiet host, and neither was the cost of the smaller socket buffers; locally, an upload's server threads used 545 ms per GB against 542.
