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
a `webhdfs://` source, or a DistCp jar that the connector's class loader cannot see.

The class first skipped `viewfs://` sources, as two cases of `GrowingSourceIT` showed. It now resolves each of their files to its mount, with one more status call.

A `webhdfs://` source stays open, with the expected failure `distCpCopiesAGrowingLogFromTheGateway`. No ChainFS code need run in that DistCp, and the gateway cannot tell
its `GETFILESTATUS` from one that must include the latest flush. With the connector's jar present, Hadoop's client still drops the field `open`.
Unbounded chunks for every WebHDFS file would give most of them to one map task, also in copies from HDFS, so that was not built.

## Test

`locationsEndAtTheLengthOfTheStatus` of `ChainFileSystemIT` and `FlinkFileSystemIT` failed without the fix.
`GrowingSourceIT` shows the second cause, and failed without the listing class.

## Cost

One more metadata call per source file, and one more sort of every DistCp listing; not timed. By default, one map task copies nearly all open files.
