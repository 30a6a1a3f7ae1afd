# Slow-node detection

## Problem

A node that is 10 times slower must leave its chains within 2 s, and an intermittently slow one within
10 s, yet ten healthy minutes must evict nobody. The leader decides, because it sees all nodes and one
decision then serves all writers. All figures here are from `SlowNodeTest`, with 12 simulated nodes.

## Attempts

1. **A score with a fixed threshold.** Outlier samples add to it, and normal ones subtract 15% of their
   duration. It failed both ways. With independent latency spikes in 3% of every node's heartbeats it
   evicted 9 healthy nodes in 10 minutes, and it did not find a node that paused every 2 s within 10 s.
   The wrong guess was that a guard on the median score would cover noise. It covers only heavy noise;
   at 3% each score is a random walk with almost no drift, and some node reaches the threshold.
2. **Threshold and decay that grow with the peers' outlier rate** (chosen). Five spikes in 40 samples
   are strong evidence in a quiet cluster and none in a noisy one, so no fixed threshold serves both.
   The base decay is 10%. There are no evictions in 10 minutes each at 1%, 3%, 10% and 30% spikes, and
   the pausing node is found within 10 s. A run of consecutive outliers keeps the base threshold, so
   that noise adds little delay for a node that is constantly slow.

## Blaming a link's end

A round trip involves two nodes. In a single chain with a slow middle, every measured link is slow, so
there is neither a baseline nor a way to tell the ends apart. A node is therefore an outlier only if
most of its links to at least two peers are slow; a node with slow links pings more peers; and idle
nodes supply a baseline. A remembered baseline was rejected, because a slowdown of all nodes would
then evict some. One node is evicted per evaluation, since that may explain its neighbors' links.

## Known gaps

A single slow link blames nobody, and its chains stay slow until their blocks end. A node under much
more bulk load than its peers is not judged. Only the journal device is measured.
