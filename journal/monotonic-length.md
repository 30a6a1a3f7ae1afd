# A live log never reads shorter

## Problem

Each member raises its visible length before it acks, so the tail is ahead of the head while acks travel. A reader that
hedged to the tail, followed by one that asked the head, saw the file shrink (1 of 9,900 opens under load). Reading the
code found three more cases of the kind: a follower's long poll hedges too, a restarted member reports its durable
length, and a new member starts at the *client's* acked length, which is below the old head's if that ack was lost.
`MonotonicLengthScenarioTest` has all four, and each gives 100 after 150 on e5083e0.

## Options

None was timed; they differ in what they can guarantee.

| Option | Result |
|---|---|
| Ask only the head | A log whose head and writer are dead could not be read until lease recovery. |
| Members answer with a length that they know to be on all three | They learn it at different times, so the problem only moves. |
| A member waits until its own length is confirmed, as in CRAQ | It waits forever on a broken chain. |
| Read two members and write the maximum back | It fails with two members down, which the promises allow, and doubles every open. |
| **Record in metadata what the head has not acked** | Kept |

If any one member may answer alone, two isolated members must give equal answers at all times, which they cannot. So a
third party is needed, and every reader already makes a linearizable metadata read. The usual open costs nothing extra.
A hedged one costs a Raft write, and so does each new length of a fan-out stream, where no member knows the others'
lengths. The node signs its answer, so a reader cannot record a length that does not exist.

For new members, the first idea was that they refuse to answer until they have caught up. That state would not survive a
restart. Committing the pipeline only after the resend needs no state, and puts one sync before the commit.

The record also notes that a reader has waited 10 s for the members that did not restart, so later opens do not wait again.

## A survivor on an old disk

[The model](protocol-model.md) found a fifth case. The head acks 150 and a reader returns it, but the writer misses that ack. A member restarts on an undetected old disk with 100, and the writer
reopens it at its acked length of 100. That made the member certain, so the next reader got 100 until the resend arrived. No flushed byte was at risk.

`OpenStream` now names the length that earlier streams have sent, and an uncertain member becomes certain only when it shows that length. The commit already waits for the same ack.
Writers of 0.4.0 do not send the field, and keep the old window. `survivorOnAnOldDiskDoesNotShortenTheLengthBeforeTheResend` got 100 without the fix.

## Limit

A recorded length can include bytes that only one member had made durable. If that member and the writer both die, a
read of those bytes waits or fails until lease recovery sets the length.

## Followers never deliver discarded bytes

A follower used to take a member's own length after 400 ms without the head's acked length, and always from a restarted member or a
fan-out stream. With bytes on one member only, and that member and the writer lost, it had delivered bytes that lease recovery
discarded. The length from the *open* had the same fault, because an open must cover every flush with one answer.

| Option | Result |
|---|---|
| Lease recovery never seals below the recorded length | It would wait for the only holder, which breaks recovery with two machines lost. |
| Every reader waits for three copies | An open log with a dead head and writer could not be read before lease recovery. |
| `awaitData` waits until the whole length from the open is confirmed | No cursor change, but it also withholds all sealed blocks. |
| **A second length per reader, known to be on three machines** | Kept. After the first `awaitData`, cursors deliver only below it, and wait instead of reporting EOF. |

The proof is the head's acked length, the shortest of three answers, or metadata. Followers no longer write to Raft at all, also with fan-out.
An idle writer with a frozen head changes its chain when the link closes, after about 12 s, and a follower that missed the last flush waits that long.
`FollowerScenarioTest` has the cases, and `NoDiscardedFollowerBytes` checks every seeded run.
