# The open block of an idle log stayed on dead nodes

**Found by** an independent model tester. Three running members lost their journal disks, 40 s apart. Closed files were repaired, but an idle log lost its flushed bytes.

**Cause.** Only the writer repairs an open block, and an idle writer notices only a member that stops answering pings. A node without its journal kept its streams.
So did a node that was cut off from the metadata service, and one with a hung disk beyond `slow.node.max.percent`.

**Fix.** A node without its journal ends its streams. Heartbeat responses list the dead nodes and those with a hung disk, and the other members of their chains
ask the writer for a planned replacement. That uses the ack flags of 0.3.0.

**Also checked.** A frozen or partitioned member loses its connections after 10 s. A damaged or unavailable replica and a new registration end the stream.

**Test.** All seven cases of `IdleChainScenarioTest` failed without the fix.

**Cost.** Eight bytes per such node in the heartbeat response of a node with traffic. A brief absence of the journal now rebuilds the node's idle chains.
