# An interrupted mutation was sent again

Found by an independent model tester.

## How it showed

A task was canceled during a metadata outage and repeated. Its old `delete` or `create` overtook the new calls, and 38 of 40 committed files
vanished.

## Cause

An interrupt ended only the wait. The call stayed in the retry loop of `MetadataChannel`, and its sequence stayed pending.

## Fix

Each blocking call runs in a scope of `AsyncClient`, which the caller cancels when it stops waiting. The scope then starts no attempt, also
for the later steps of `resume`, `openResumable` and `recoverLease`.
The sequence stops being pending at once, so the client's next mutation raises the watermark above it. If an older call holds the watermark,
the next mutation lists it in `abandoned_sequences`, and from feature level 4 the retry cache stores a refusal. Timeouts take the same path.
The response to an attempt in flight is still delivered, so that a stream which it opened is closed.

Rejected: delaying later mutations until the older call ends. That needs no format change, but a deletion that waits for a fence would stall
the chain changes of the client's logs.

## The same mistake elsewhere

- The trash, `publish` and the leader calls of `ChainFsAdmin` use scopes too. A discard is still resent, because it names a lease.
- `LoopCalls.failPendingCalls` dropped a stream that opened later, which then renewed its lease for ever. It is closed now.
- Hours-late duplicates: at level 2 the leader now logs a rejection for a call that is older than the retry cache. Calls of 0.2.0 have no
  start time, so from level 4 their client's watermark is kept for good.

## Test

`AbandonedCallIT.interruptedMutationsAreNotSentAgain` failed without the fix. `RetryCacheTest` and
`MetadataChannelTest.laterMutationNamesAnAbandonedOneBehindAPendingOne` cover the new field and the late duplicates.

## Cost

Two new protocol fields, and one permanent record per client of 0.2.0 at level 4. If an interrupted `create` or `append` was applied and its
response is lost, its lease stays until it expires, as after a timeout.
Before finalization, a copy that is already in the network can still overtake while an older call of the same client is pending.
