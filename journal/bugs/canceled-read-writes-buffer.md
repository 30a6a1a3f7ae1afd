# A canceled asynchronous read kept writing into its buffer

Found by an independent model tester.

## How it showed

A later read held up to 19.9 MB of another file, and 600 cancellations exhausted the direct memory.

## Cause

`readFullyAsync` returned a stage of its own chain. Ending that stage neither stopped the later ones nor released the data of the earlier
one.

## Fix

The result is a `BufferFill`, whose completion by anyone waits for a copy in progress and prevents further ones. Every delivery is released,
and the end resets the cursor.

## The same mistake elsewhere

Hadoop's vectored reads had the same fault, and use the same class. Blocking reads copy on the caller's thread. Flink has no asynchronous
read.

## Test

`AbandonedCallIT.readThatEndsAfterItsFirstBytesWritesNoMore` and `ChainFileSystemIT.canceledVectoredReadWritesNoMore` failed without the
fix. A first test, which canceled before any byte had arrived, passed on the old code and was dropped.

## Cost

One monitor per copied delivery.
