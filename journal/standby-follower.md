# The standby on the node and in the writer

The protocol is in [standby-replica.md](standby-replica.md).

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Calls per batch | One, `ReadBatch` | The prototype's length query and read were in 46% of one saturated node's samples. |
| Interval | 56 KiB, at most about 1.1 s | A member reads up to 64 KiB on its event loop. The planned 1.5 s would visit a member every 4.5 s, and an idle connection closes after 4 s. |
| Cache | A standby evicts each durable batch | Its bytes would otherwise force rewrites of the members' bytes. |
| Pace | It applies to the reduction of the backlog | A limit on all bytes would never catch a log that grows faster. |
| A demoted replica's file | Keeps its name until it is finalized | A rename beside the journal record would make two durable steps. |
| Unacked bytes | Directly behind `OpenStream`, from level 5 | One round trip and one sync less. The gain was not timed by itself. |
| A member on a blocked disk that must stay | It reports its replica, and gets a new one | Marking it unavailable would not last: a disk that still reads passes the verification. |
| A planned move of a bulk stream | A rebuild | It needs no code, and no flush waits for it. |

With 250 writers on four nodes and four cores of a busy host, below saturation, the servers used 1.729 cores without standbys and 1.733 with them, and the device wrote 45% more bytes.
That is one pair of runs. The cost at saturation has not been measured.

A node's first change loaded 2 to 8 classes, and a client's about 8. The warm-ups now run 256 chain changes on a node, and 300 rounds of the writer's computations. Their gain was not timed by itself.

## Bugs

| How it showed | Cause | Fix and test |
|---|---|---|
| After one 2 s pause of all nodes, a frozen member stalled a flush for 520 ms. | The pause raised every node's peak response time, which lengthens probes and decays slowly. | The second highest response counts. `PromotionScenarioTest.earlierPauseDoesNotDelayTheNextDetection` |
| An independent model tester's logs hung with three healthy nodes. | A standby's ID was issued before its node restarted, and was promoted before the node had created it. The node refused it as too old but blamed nobody, so every pipeline kept that ID. | The refusal blames the member, which makes the leader issue a new ID. `restartedNodeTakesTheBlameForAStandbyThatItCannotCreate`. Two scripted scenarios did not hit the race. |
