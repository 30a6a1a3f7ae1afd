# Pipeline setup in one trip through the chain

## Problem

Setup runs for every block, small file and recovery, so its round trips bound T7 and T8. The starting
design has the survivors adopt the stamp and report their lengths, then copies to the longest length,
then opens the stream: three rounds to storage nodes between two metadata commits.

## Options

| Option | Storage rounds | Client connections | Drawback |
|---|---|---|---|
| Starting design | 3 | 3 | Slowest |
| Parallel prepare calls to the acked length, then open | 2 | 3 | A replayed prepare can recreate a deleted replica before the stream opens, so it needs a nonce |
| `OpenStream` travels down the chain and prepares each member | 1 | 1 | A silent member needs probes to be identified, as during streaming |

The third was chosen. These are counts; the other two were not built.

Copying only to the client's acked length is enough: the client still holds every later byte, and all
replicas are prefixes of one sequence, so a survivor that is ahead skips what it has. The stream exists
before the commit and dies with its replica, so a replay cannot produce acks that the writer counts.

What is given up: a reader may have seen bytes that were acked by all three but whose ack had not
reached the writer, and the replacement lacks them until the resend. They were never flushed, so no
promise covers them, and a reader that ends up beyond a sealed length fails.

## Packets before the commit

A new block's packets follow `OpenStream` at once, and the client counts their acks only after the
commit. For a file that is written and closed without a flush, the client waits for the last ack and
sends one call that commits, seals and closes: two log entries per small file, against five for create,
allocate, commit, seal and close.

## Flow control on shared links

Pausing an inbound link when an outbound link is full can deadlock, because every node is head, middle
and tail at once: A pauses for B, B for C, C for A. Separate links per hop would break the cycle but halve
the batching. Instead, a shared link is paused only for the local disk, and the head limits its unacked
bytes by pausing writers. A bulk stream has its own connections, so for it TCP's flow control is per
stream and has no cycle.
