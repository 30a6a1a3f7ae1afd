# Small logs after large ones exhausted direct memory

Found by an independent model tester.

## How it showed

At `-Xmx256m`, large logs filled the cache once and were deleted. A few thousand small logs then ended the nodes with an `OutOfMemoryError`.

## Cause

The page pool kept the whole cache size in pages of 32 KiB. Small replicas took their smaller pages from the allocator, beside it, and were
charged only for their whole chunks.

## Fix

Every page has 4 KiB and comes from the pool. The capacity is reduced by one page for each unfinalized replica, which covers its partial
chunk. The allocator only bridges the time until a slab or a compaction run frees a page.

Rejected: size classes or returning slabs, with which one surviving page pins a much larger unit.

## The same mistake elsewhere

Retained slices of bulk packets count against `storage.buffer.size` until their file write. The log keeps at most 16 spare batches.

## Test

All three cases of `CacheMemoryTest` failed without the fix.

## Cost

A cached range has up to eight times as many slices; the effect on speed was not measured. A replica below 1 KiB takes 4 KiB instead of 1.

## Open replicas had no limit

A review of the code found that partial chunks are never evicted, so enough open replicas exceed any cache. Three nodes at `-Xmx256m` survived
60,000 open logs of 300 bytes, with about 3 KiB of heap each; no crash was reproduced. A shard now refuses a new replica with `NO_SPACE` when it
has one open replica per page of its cache, and at least 2,048. `CacheMemoryTest.openReplicasAreLimitedToThePagesOfTheCache` failed without that.
The cost is a refusal that can come before memory runs out: at about 31,000 open replicas on those nodes, and at 524,288 by default.
