# A live client lost a staged file after closing its stream

Found by an independent model tester.

## How it showed

`publish` failed with `LEASE_LOST` if it came more than `lease.timeout` after the close of the stream.

## Cause

`LoopWriters` renewed a lease only until its stream was closed, but a staged file exists only as long as its lease.

## Fix

The renewals continue until the file is published or discarded, the lease is reported lost, or the client is closed.

## The same mistake elsewhere

Below feature level 3 a staged file is an ordinary closed file, which needs no lease.

## Test

`StagedFileLeaseIT` failed without the fix.

## Cost

A `StagedFile` that is never closed reserves its path for as long as its client runs.
