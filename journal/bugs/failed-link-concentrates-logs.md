# One failed link sent all new logs to a few nodes

- **How it showed.** On [400 machines](../main-job-at-scale.md#kept-connections-on-400-machines), four nodes got almost 300 of the first 2,000 logs each.
- **Cause.** One failed link between running nodes suggests a partition, and new chains then stay within a side. A side consists of nodes that have reported a working link since, and idle nodes report only every 2 s. So the first side can be one node and its three probe peers.
  That this happened on those machines is inferred. By its code, 3e688dd7 has the same preference, so it is no regression.
- **Fix.** While the sides hold under half of the nodes, a chain within them is refused if a new member has over twice the load of a random node. A writer that has met a failure still gets it once the sides are complete.
- **Test.** `PlacementTest.failedLinkAtTheStartOfALoadCausesNoHotSpot` has 400 simulated nodes and a mean of 15 chains. Before the fix, 17 nodes got all chains, up to 368 each. The most is now 51. No run on machines has followed.
- **Cost.** In a real partition of that kind, a new block's first chain may cross it, which costs one timeout.
