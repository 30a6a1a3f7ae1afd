# The first seconds of a cluster and of a client

## Problem

The first half minute had twice the later tail. Runs without a warm-up phase show that the excess lies in the first 3 to 6 s.

    journal/programs/run-load-case --step 3 "--writers 60 --warmup 0s --duration 24s --roll-interval 0s"

The cause is compilation. A node's warm-up ran about 6,000 packets in a few hundred batches, below the optimizing compiler's thresholds, so the first real load ran profiled code while its compiler threads took cores.
A second driver on the same cluster separates the nodes' share from the client's.

## Results

Single runs on 12 nodes, 32 cores and a real disk. The figure is the p99 of the whole run, in ms. Warm, it is about 6 with 60 writers and 50 with 2,000.

| Nodes | New driver | 60 writers | 2,000 writers |
|---|---|---|---|
| New, one round | Default | 19.7 | 3,064 (an earlier commit, 40 s) |
| New, ten rounds: 2 s more until ready | Default | 9.9 | 586 (with `-XX:-TieredCompilation` in a second driver: 212) |
| Warm | Default | 6.6 (an earlier commit) | 1,237 (the same) |
| Warm | `-Xbatch` | | 1,384 |
| New, ten rounds | Lower thresholds for the optimizing compiler | | 7,275 |

A node now repeats its warm-up up to ten times, within 3 s. That halves the excess at the customer's load per node, but the first 3 s still have three times the later tail, so the target of 1.2 is missed.

A new JVM that starts 2,000 writers in one instant needs seconds by itself. Its compiler threads probably starve among 2,000 runnable threads, and profiled code shares its counters among 32 cores.
A warm-up inside the client library was not built: it would need a storage node in the application's process, and would not compile the application's own code.

## The price: a slower start

The start of 12 nodes on 32 cores had been reported at over 11 s, against 4 s for 0.4.0. Six starts on a quiet machine took 5.6 to 7.2 s. A node's JVM needs 1.6 s, and its ten rounds 3.2 to 3.7 s,
while the leader serves after about 3.4 s. The 11 s were not reproduced.

A node now registers after the first round that ends later than 1 s. It runs the others beside its registration, until 3 s have passed or a stream opens.
That should save up to 2 s, and a new client needs about as long to start. **Neither the start nor the first tail was measured after this change.**

For the first tail, these suspects are untested: the warm-up follows no standby and runs no bulk stream, and the members' own warm-ups run until 5 to 6 s after the start returns.
