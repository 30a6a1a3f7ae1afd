# Atomic appends and bounded takeovers

## Problem

An interrupted WebHDFS `APPEND` left a prefix, so the manual told clients to `TRUNCATE` before a retry. An independent model tester showed that this
deleted another client's confirmed append, and that a request of 7 bytes that waited in a proxy was stored twice. [Three earlier fixes](bugs/abandoned-append-order.md)
had tried to prove that a client was still connected. None can: until the close arrives, the gateway receives the same bytes as from a waiting client.

## Options for the append

Only the chosen one was built.

| Option | Result |
|---|---|
| Spool the whole body | Failed earlier: it ignores quotas, and the copy falls into the client's response timeout. |
| Stage, then `Concat` | Needs write access to the directory, and a name for the staged file. |
| Stage without locking the target | A client of 0.4.0 that truncates and retries could get both copies, and a long upload could be refused at its end. |
| The target's lease and a second one for the staged file | This was the plan. Opening the target changes its modification time and ends its last writer's right to resume, even if the request is abandoned. The two leases can also expire separately. |
| **One lease, on the staged file, which locks the target** | Chosen. A discarded append leaves the target's inode unchanged. |

The staged file is the target's child in the tree of open files. Quota reservations, renames, deletions and the trash already work on that tree, so they needed
no new code. Retention did: it asked only whether the file itself was open. Nothing can change a locked target, so `offset` and `fileid` are checked
once, before the body is read. `fileid` was added because `offset=0` also matches the next file of a rotated log.

**Wrong first guess.** The target first counted as closed for readers, since its length is exact. `FOLLOW` takes a closed, renamed file as complete, and would have
missed the append. It now counts as open.

**Limits.** A complete request without `offset` can still be stored late, by the argument above. It is then whole, and removes nothing.
One log entry moves all blocks, so an append has at most 16,384, and the next allocation is refused. Each append adds one block, as before.

## Cost

Gateways of 0.4.0 and 0.5.0 ran alternately against the same 0.5.0 cluster: three members and three nodes on four cores and one disk, with real syncs, while other
work kept the machine's load near 50. One client appended in a closed loop. These are the medians of three rounds after a warm-up, and they are noisy.

| Body | Requests per round | 0.4.0 (ms) | 0.5.0 (ms) |
|---|---|---|---|
| 100 bytes | 300 | 16.8, 8.4, 6.7 | 15.1, 11.1, 7.4 |
| 1 MiB | 40 | 15.9, 14.0, 16.0 | 15.6, 16.3, 25.2 |
| 256 MiB | 1 | 1,198, 1,058, 1,017 | 907, 939, 976 |

An append needs one more log entry, and no longer copies its first 64 MiB through a temporary file.

## Takeovers

A stream with `recover=true` that was delayed could fence its own client's next attempt. The gateway now reads the stamp counter, sends a ping with a random payload, and
after the pong fences only writers up to that stamp. A client starts its next attempt after its last pong, so that attempt has a higher stamp. Data before the first
message is refused, because it could hide the pong.

The plan compared only lease epochs, and had two counter-examples:

| Case | Change |
|---|---|
| The later writer is between two connections, so its file is closed and has no lease. The stale recovery, or the append after it, ends its right to resume. | The inode records the stamp at which its writer ID started, and both steps compare it. |
| The old writer resumes between the read of the counter and the recovery, so a live takeover is refused. | The gateway repeats the exchange, up to eight times. |

A proxy that terminates WebSockets and answers pings itself is the client in this argument.

## Compatibility

A gateway of 0.4.0 kept running while its cluster went from 0.4.0 to 0.5.0 and was finalized. At each stage it passed creates, appends, an interrupted append with
its `TRUNCATE`, a takeover, a resume and a follower. A gateway of 0.5.0 exited 1 at the first two stages. One that starts while the cluster is down cannot know the level;
it stays unready below level 5, and the leader refuses its appends and takeovers.
