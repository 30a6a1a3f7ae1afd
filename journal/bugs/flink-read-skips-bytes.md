# A failed Flink read consumed bytes

Found by an independent model tester.

## How it showed

A caller that repeated a failed `read` got 983,041 of 1,048,576 bytes.

## Cause

`FlinkInputStream.read` fills its buffer in a loop, and lost the count when a later iteration threw.

## Fix

It returns the bytes that it has. The next call gets the error.

## The same mistake elsewhere

The Java and Hadoop streams make one read per call. Positioned reads move no position.

## Test

`FlinkFileSystemIT.failedReadConsumesNoBytes` failed without the fix.

## Cost

Such an error can take two read timeouts to appear.
