# An interrupt was ignored behind another thread's call

Found by an independent model tester.

## How it showed

A thread that waited for a stream's lock stayed blocked for as long as the holder.

## Cause

The streams used `ReentrantLock.lock`.

## Fix

`write`, `close`, `read`, `seek`, `skip` and `awaitData` wait interruptibly.

## The same mistake elsewhere

`releaseBuffers` cannot throw, so it returns if a read is using the buffers. An input stream's `close` fails the holder's read first.

## Test

`AbandonedCallIT.interruptEndsCallsBehindABlockedCall` failed without the fix.

## Cost

None.
