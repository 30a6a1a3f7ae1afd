# Writers with fan-out kept a slow node

Found by an independent model tester. With `client.write.fan.out=true`, a node with 4 ms of delay on every link was still in its chains after 30 s.

**Cause.** The leader judges a node's network by its round trips to other nodes, and with fan-out nodes had no links to each other. A writer also reported its own silent link to a later member as the link between two nodes,
which placement then avoided for all clients.

**Fix.** A member pings the next one although it forwards nothing. A writer with fan-out names only the member that it cannot reach.

**Other places.** Disk and event loop delays are measured on the node itself. Links of bulk streams still give no samples, because their pings wait behind packets.

**Test.** Both tests of `FanOutScenarioTest` failed before.

**Cost.** Nodes have the connections and pings that chains would need. It was not measured.
