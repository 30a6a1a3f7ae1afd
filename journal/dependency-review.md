# Review against dependencies

## Problem

The simulator replaces threads, sockets, the file system, Ratis and RocksDB, so it cannot find a wrong
assumption about them. This is a model-labelled review of the code that touches them: the storage
module, the Netty and RPC layers, the client's write path, streams and read cursor, the Hadoop streams,
and most of the metadata `log` and `kv` packages. It did not cover the namespace commands, lease
recovery, placement or `ChainFileSystem`.

## Findings

Each fix has a test. All but the last two tests were also run with the fix removed, and failed.

| Defect | Fix | Test |
|---|---|---|
| An allocation that failed inside `FileWriter.write` left the writer's length behind its buffer. If the caller of `tryWrite` carried on, later flushes and the close omitted the last bytes. | The length is read from the buffer in a `finally` block. | `AllocationFailureScenarioTest` |
| Read responses were bounded per connection only. Enough readers could exhaust direct memory, which halts a node. | One budget per node, `storage.read.buffer.size` | `RpcTest` |
| An exception in a `whenComplete` callback disappeared in a future. That could end a node's heartbeats, or leave a copy that every probe reports as running. | `EventLoop.guardCallback` rethrows on the loop. A node then halts, and a client logs the error. | `RpcTest` |
| RPC handlers absorbed RocksDB's exceptions, so a leader with a corrupt block kept answering `INTERNAL`. A member that hit the block while applying exited at every start. | The store records its failure, the log halts, and the member rejoins under a new ID. | `LogFaultTest` |
| A node could not start on a full journal disk, so it served no reads and no deletions. | A reserve file | `StoreFaultTest` |
| A replica whose `SEAL` packet was lost stayed open for up to an hour. | Heartbeats report idle open replicas every 10 s. | `LostSealScenarioTest` |
| `admin replace-member` failed after 60 s while the catch-up continued. | `--timeout`, by default one hour | `MainTest` |
| The store recognizes `ENOSPC` and `EMFILE` by their text, which the JDK takes from the locale. In `de_DE.UTF-8` a full disk gave "Auf dem Gerät ist kein Speicherplatz mehr verfügbar". It would have counted as a failed disk, and a lack of descriptors as replica damage. | `bin/chainfs` sets `LANGUAGE=C`. A server that is started in another way needs the same. | `FileCommandsIT` |
| `hflush` and `hsync` succeeded on a closed Hadoop stream, and a second `close` repeated the failure of the first. | Both follow the contract. | `ChainFileSystemIT` |

Two of the new tests passed at first without their fixes. The simulator's 10 s inventory interval sealed
the replica, and a power loss dropped the unsynced directory entry of the reserve, which was a defect of
the fix. The existing test of a rolled-back data directory was suspected of the same, but it does fail
when `Reconciler` ignores the marker's sequence number.

### Options that were not built

- **Full journal disk.** Continuing the old journal needs no checkpoint, but that journal may be full
  too. A reserve for the largest checkpoint would add half to the space and time of formatting. The
  chosen sixteenth does not cover a node that stopped with a large write-back backlog: it refuses to
  start with `NO_SPACE` and loses nothing.
- **Lost seal.** A flag in the writer's commit covers only the packets that the writer could not send,
  not a loss further down the chain.
- **Corrupt table.** Verifying every table at each start would make the restart time grow with the
  state. Without it, a snapshot transfer can still copy a corrupt block that nobody has read. A joiner
  that finds one stops, because it would otherwise fetch the same snapshot forever.

## Assumptions that hold

| Source | Assumption |
|---|---|
| `fsync(2)` | `fdatasync` covers the file size. Replica, checkpoint and marker files get a directory sync after creation and rename. Each write is synced through the descriptor that wrote it, so its error is not missed. |
| `fsync(2)` | A sync can fail with `ENOSPC`. `LocalDirectory` never reports that as retryable. Even if it did, each retry writes its bytes again and the journal never retries; three tests in `StoreFaultTest` inject it. |
| `open(2)` | `O_DIRECT` alone is not durable. The journal has `O_DSYNC` with and without it. |
| JDK 25 `FileChannelImpl` | Direct writes need aligned positions. Batches are padded to 4 KiB, and larger blocks select the fallback. |
| Netty 4.2.21 `PooledByteBuf`, `PooledDirectByteBuf`, `AbstractPooledDerivedByteBuf` | `internalNioBuffer` is shared state of a root buffer, but a retained slice duplicates it. Other threads receive only retained slices or their own NIO views. |
| Netty `SingleThreadIoEventLoop` | The loop asks `hasTasks` before it blocks, so the additional task queues lose no wake-up. |
| Netty `AbstractChannel` | Deregistration is deferred until the running read ends, so a bulk socket never has two threads. |
| Netty `AbstractNioByteChannel` | After a read error, a readable buffer is delivered again. For a partial frame that has no effect. |
| Netty `ChannelOutboundBuffer`, `AbstractChannelHandlerContext` | Writes from another thread count as pending at once, so backpressure sees them. |
| Ratis 3.3.1 `SegmentedRaftLogWorker`, `BufferedWriteChannel` | The flush index advances only after `force` and the state machine's `flush`, which syncs the directory. |
| Ratis `LeaderStateImpl` | The staging timeout limits a joiner's silence, not the duration of its catch-up. |
| RocksDB `checkpoint.h` | A checkpoint flushes the memtables by default, so it is complete without a write-ahead log. |
| Hadoop `outputstream.md` | `flush` may do nothing, `close` persists, and the stream is thread-safe, which HBase needs. |

## Real file systems

One run of a three-node cluster on Linux 7.3, with `storage.journal.size=16MiB` and
`storage.reserved.size=1MiB`. It needs `mount`, so it is not part of the test suite.

| File system | Fault | Result |
|---|---|---|
| 64 MiB ext4 on a loop device | Filled by another program | Write-back paused and the writer got `NO_SPACE`. Writes succeeded again after the removal. |
| The same, with 0 bytes free | `SIGKILL` and start | The node freed its reserve, registered with all replicas and executed a deletion. |
| ext4 on a sparse file in a full tmpfs | The sync fails, with `EIO` | The node stopped and the write was not acknowledged. After `e2fsck` it returned with all earlier replicas. |
| ramfs as the journal directory | No `O_DIRECT`, then `SIGKILL` | The node logged the fallback, accepted writes and restarted with all replicas. |

## Buffer ownership

One run on five storage nodes had `-Dio.netty.leakDetection.level=paranoid` in every process, an 8 MiB
journal and an 8 MiB read budget. It verified 34 GB, with no leak report and no error. Netty reports only
buffers that the garbage collector has found, so a run of this length can miss a leak.

```
chainfs bench wal --writers 20 --interval 20ms --record-size 50B:900,4KiB:99,256KiB:1 --warmup 2s \
  --duration 16s --roll-interval 5s --followers 4 --stream-writers 1 --stream-readers 2 \
  --stream-size 64MiB --fault kill@4s
```

## Speed changes from `baseline` to 85f51cd

Reading them found no defect. None changes when a byte counts as durable or when it is acked.

| Change | Risk | Why it is safe |
|---|---|---|
| Small writes go straight to the socket | Overtaking queued bytes; a reused descriptor number | It applies only while the channel holds nothing, and on the thread that closes the descriptor. The rest of a partial write goes through the channel. |
| Output buffers are reused | Reuse while Netty holds one | Only a buffer that was sent completely and directly is reused. |
| Larger sync steps and a separate queue for copies | An ack before the sync | They change sizes and order only. Every step still ends with its sync. |
| Slow-node and slow-link rules | A chain below three copies | They only choose the member that the unchanged rebuild replaces. |
| Parallel prefetch of metadata | A race on the record cache; a stale read; a closed RocksDB handle | The workers use a `RecordStore` without a cache, and the loop waits for them. Queries run after their read barrier and fail when the leadership ends. |
| More frequent snapshots, and deletion during a transfer | Purging entries that are needed | The purge index is still at most the oldest retained snapshot. A transfer whose snapshot disappears fails and starts again. |
| `heartbeat.interval` | Later detection of an old disk | The default is unchanged, and the setting's description names the cost. |
