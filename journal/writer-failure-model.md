# The writer's failure model

## Problem

A stalled stream probed its three members. Under overload every stream stalled, so probes and reconnections added to the load, and
five rules suppressed the resulting false rebuilds. Those rules delayed a real freeze to 0.6 s, and a second failure to 3.9 s.

## Design

Links detect silence, and acks carry disk times, so the writer sends nothing to diagnose a stall. It prepares a replacement while the
suspected chain still runs. Diagnosis shrank from 280 to 146 lines of code. The whole write package grew from 1,667 to about 2,440,
with metrics, fan-out, several loops and short log blocks.

| Option | Result |
|---|---|
| Switch without a precopy if the prefix is under 16 KiB | A pause of all three members would rebuild every short block. The copy now always runs, as proof that the alternative is faster. |
| Always precopy, from the sources in chain order | A head that was cut off from its peers took over 1 s in the simulator, because the copy read from it first. Ends of suspect links are now read last. |
| Suspect the end of a link with more failed links, of any kind | A kill followed by a freeze replaced 6 healthy members among 200 simulated chains. Resets and silences are now counted apart. |
| Compare the whole wait with the timeout | 4 nodes on one core, 2,000 writers: about 470 and 242 rebuilds in two runs. In the second, all were for silence. Only the member's own silence counts now. |
| Treat withheld credit as a slow disk | Not built: overload would look like a failure again. |

## Measurements

`bench wal`, 32 virtual cores, 12 nodes on one disk, `--prefill staggered`. Highest latency in ms, three runs each. The first two
columns alternated. The third is a later series, whose first two runs had up to 6 cores of steal time.

| Case | e5083e0 | 6e8e11d | 58d21c4 |
|---|---|---|---|
| Kill, 60 writers, 128 MiB blocks | 4,358, 749, 557 | 80, 358, 391 | 112, 84, 358 |
| Freeze, the same | 3,080, 1,114, 1,130 | 419, 417, 1,097 | 540, 230, 573 |
| Kill and freeze together | | | 741, 276, 1,687 |
| Kill, 2,000 writers, 8 MiB blocks | | | 2,703, 2,179, 2,146 |

A freeze is detected after 120 to 155 ms instead of 520. The slow runs probably copied a large block that had not been ended; see
[log-block-size.md](log-block-size.md). At 2,000 writers, about 2 GB of copies share the one disk, and the target of 1.5 s is missed.

Overload at 58d21c4: 4 nodes pinned to one core, 1,000 writers offering 200 MB/s, 8 s measured.

| Completed MB/s | Worst writer's p99 ÷ p99 | Rebuilds on the writer's suspicion | Rebuilds after the leader's eviction |
|---|---|---|---|
| 21.7, 10.3, 7.5 | 1.02, 1.02, 1.01 | 0, 12, 1 | 0, 483, 329 |

No writer starves, but the target of no rebuild is missed. Flushes took longer than the window, so the rates are not a reliable goodput.

## Memory shares

Equal shares among the backlogged streams alone do not help a late stream, because earlier ones hold their larger shares until
they drain. A quarter of the budget is therefore reserved equally for all open streams.
