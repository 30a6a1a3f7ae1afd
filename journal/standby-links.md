# Connecting a chain before it changes

## Problem

On 180 machines with TLS, opening the new chain took about 190 ms with nothing to copy. Replacements were random, unused links closed
after 2 s, and up to three handshakes ran in sequence, on the loops that carry flushes. A lost rack took two members of many chains.

## Options

| Question | Options | Decision |
|---|---|---|
| Where does the replacement go? | In the failed member's position: 5 standby links. At the end: 4. | At the end. The spare is the tail's ring successor, so chains share these links. |
| Who remembers the spare? | The leader, or the writer, which echoes it | The writer: it survives elections and needs no log entry |
| Which shard? | Links to all shards, or a continuation on the old block's shard | The latter. A client holds one standby link instead of up to 16. |
| Where do handshakes run? | Netty's delegated tasks, or loops of their own | Own loops, because the tasks leave the key exchange on the caller's thread. The socket then moves. |
| Missing links in parallel | The writer tells the middle to connect early | Not built. Its own handshake to the middle takes as long as the head's, so this saves half a round trip (computed). With an unusable spare, one link is missing after one failure, and up to two in sequence after two. |
| Three racks | Always, or only if they are even enough | The latter: a small third rack would be in every chain |

Skipping to another rack makes several nodes share a ring successor. For 600 chains on 36 simulated nodes (mean 50 per node):

| Racks | First successor: range; links | Second one if the first has 1.2 times its load (kept) |
|---|---|---|
| 3 | 24 to 83; 95 | 34 to 68; 148 |
| 9 | 36 to 56; 78 | 40 to 55; 105 |

## Method

27 storage machines in 9 racks and 3 metadata machines with 2 virtual cores each, an 8-core driver, TLS, and a least round trip of 2 ms through
tunnels. Processor speeds vary between such machines. Each run had a new cluster and `bench wal --writers 135 --warmup 10s --duration 37s
--roll-interval 0s`. Three nodes were killed 7 s apart, and then a rack. Phases are medians over all changes of a run, in ms. No writer
had an error. The second kill is omitted: it coincided with a stall of all writers, whose cause is unknown, 30 s after the driver's start.

## Each change by itself

With the rebuild of the same block, which copies about 1 to 2.5 MB:

| Build | Open and copy | Worst latency, first and third kill | Rack |
|---|---|---|---|
| 0c77885 | 252, 212 | 713, 350; 483, 279 | 664, 655 |
| With handshake loops (2f47f7f), one run | 256 | 410, 549 | 1,335 |
| Also spares and racks (aafd5a2) | 260, 228 | 418, 451; 381, 328 | 1,335, 807 |

**No gain, and the rack was worse.** The copy dominates, and its connection from the spare to a source is still opened on demand. Spares also
concentrate the copies on fewer nodes. Bulk streams take this path, and were not timed. The effect of the handshake loops on other flushes was not measured.

With continuations, alternating:

| Build | Open | Stamp | Commit | First and third kill | Rack |
|---|---|---|---|---|---|
| 162e9e1 with spares disabled | 54, 53, 50 | 38, 45, 33 | 37, 42, 35 | 354, 216; 315, 228; 228, 163 | 336, 315, 416 |
| 162e9e1 | 25, 15, 16 | 40, 23, 51 | 38, 34, 40 | 178, 115; 233, 129; 176, 146 | 243, 191, 206 |
| f4bce16 | 16, 18, 24 | 35, 37, 40 | 45, 47, 46 | 213, 141; 140, 164; 191, 172 | 220, 216, 222 |
| f4bce16 with the metadata warm-up | 13, 22, 17 | 39, 22, 34 | 38, 22, 29 | 152, 123; 144, 140; 191, 117 | 191, 416, 189 |

Opening now costs about one flush (10 to 19 ms). Detection took about 45 ms, and the two metadata calls take most of the rest.

## An unexplained cost

When 135 writers open their first files on a new cluster, 34 to 57 chains change without a fault (six runs), against 0 to 2 with spares disabled
(three runs). The cause given is a silent link, within a second of the first open. Wrong guess: that standby handshakes delay the streams' own.
Delaying them by 1 to 3 s (11e7ce6) left 53 to 56, and was reverted. Untested guess: cold handshakes take nearly the 200 ms that a new link is
allowed, and the cold code for spares adds enough.

## The leader under a burst

`programs/AllocationBurst.java` on the same machines, one run each. A single commit took 10 to 16 ms, with outliers in the first build.

| Build | First 15 allocations | Next 15 | About 500, four rounds |
|---|---|---|---|
| 0c77885 | 113 | 98 | 195, 204, 115, 98 |
| 162e9e1 | 58 | 41 | 132, 143, 100, 122 |
| f4bce16 | 55 | 31 | 92, 132, 86, 97 |
| With the warm-up | 31 | 18 | 79, 109, 95, 106 |

**500 requests take eight to ten commit times, not one.** Placement was not the main cost. In a diagnostic profile on a busy host, before the
sockets and RocksDB left the service's loop, it took 4% of the loops' time: sending responses took 23%, applying commands 13%, RocksDB 11%, and
logging the recoveries 3%. Commits, which place nothing, are nearly as slow as allocations.
