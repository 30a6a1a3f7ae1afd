# DistCp of a growing log exited 0 without a copy

Found by an independent model tester.

## How it showed

With `-blocksperchunk`, it left only its chunk files.

## Cause

`getFileBlockLocations(status, …)` reached beyond the length of that status, so DistCp never recognized the last chunk.

## Fix

Both connectors cut the locations at the status's length.

## The same mistake elsewhere

Listings with locations already did.

A source that fits one chunk has a second cause, in DistCp 3.5.0 itself. `CopyMapper` reads the status again, `isSplit` takes any change of
length for a chunk, and the committer never renames it. HDFS hides this within a block, because its lengths omit flushed bytes.
A source file system cannot avoid that without reporting a short length, which the promises forbid. A target cannot tell the chunk from the
first of several, and need not be ChainFS. A copy between two local paths shows it too.

So the connector makes `OpenFileCopyListing` the default of `distcp.copy.listing.class`. It runs DistCp's own listing, and gives ChainFS's open files an
unbounded chunk length. A first attempt failed with `-blocksperchunk`, whose committer also needs the listed length to match.
DistCp's defect remains for a closed file that is changed after the listing, as on HDFS, and where that class does not apply: with another listing class,
or a DistCp jar that the connector's class loader cannot see.

The class first skipped `viewfs://` sources, as two cases of `GrowingSourceIT` showed. It now resolves each of their files to its mount, with one more status call.

With a `webhdfs://` source, Hadoop's client drops the gateway's field `open`. The class therefore compares each file's `GETQUOTAUSAGE`, which includes the capacity of an open block, with its listed length.
It recognizes the gateway by its trash root, so copies from HDFS get no call per file. An open file that has no open block at that moment counts as closed.
Unbounded chunks for every WebHDFS file would give most of them to one map task, so that was not built.

## Without the connector (open)

ChainFS cannot fix a DistCp that runs none of its code; `distCpCopiesAGrowingLogWithItsOwnListing` is the expected failure. That DistCp misnames the copy whenever its `LISTSTATUS` and its later `GETFILESTATUS` differ in length.
The first cannot predict the flushes between them. The second is the same request as that of any Hadoop reader, whose answer must include them and must not fail just because the file has grown.

## Test

`locationsEndAtTheLengthOfTheStatus` of `ChainFileSystemIT` and `FlinkFileSystemIT` failed without the fix.
`GrowingSourceIT` shows the second cause, and failed without the listing class. Its `distCpCopiesAGrowingLogFromTheGateway` failed without the comparison.

## Cost

One more metadata or gateway call per source file, and one more sort of every DistCp listing; not timed. By default, one map task copies nearly all open files.

## Two more cases with `webhdfs://`

A model tester found both; each left only chunk files.

| Trigger | Cause | Fix | Test in `GrowingSourceIT`, which failed before |
|---|---|---|---|
| The log's gateway restarts during the listing | A suspended file has no open block, so it counted as closed. | `GETQUOTAUSAGE` of an open file without a reservation adds one block, as HDFS does. That costs a status call. | `suspendedLogConsumesMoreSpaceThanItsLengthAtTheGateway` |
| `-blocksperchunk` of a growing log | The gateway returns whole blocks, as HDFS does, and the last one had grown since the status. | The listing cuts the last chunk at the listed length. | `distCpJoinsTheChunksOfAFileThatGrowsDuringItsListing` |
