# Canceling a Flink job while writes stalled failed its TaskManager

Found by an independent model tester.

## How it showed

The task stayed in `close` beyond `task.cancellation.timeout`.

## Cause

`RecoverableOutputStream.close` waited for durability. Flink calls it to dispose of a stream, with interrupts disabled.

## Fix

It starts the close and returns. `persist` and `closeForCommit` remain durable.

## The same mistake elsewhere

`FlinkOutputStream.close` must stay durable, because checkpoint storage relies on it; an interrupt ends its wait.

## Test

`FlinkFileSystemIT.disposalDoesNotWaitForStalledWrites` failed without the fix.

## Cost

None.
