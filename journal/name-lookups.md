# Name lookups: the last address, and the leader's hint

## Problem

Each connection waited for `InetAddress.getAllByName`, behind the JVM's cache of 30 s. An independent model tester made lookups fail in a cluster with
host names: all nodes became unreachable after 22 s, and logs stalled for 43 s. Slow lookups stalled a recovery for 11 s. The same cache made the
leader keep a moved node's old address, while that node answered `/ready`.

## Options

- **The JVM's `networkaddress.cache.stale.ttl`.** Not built: Java 17 lacks it, and a client library must not change its application's JVM.
- **Keep the last result in the transport.** Built, and not sufficient. A recovery can bring a node that the writer, the upstream member or a copy's target has never looked up.
- **Every process looks up all nodes in advance.** Not built: a million lookups for 1,000 nodes, and 1,000 for each client. Only the metadata members do it, for the next leadership. They also look up each other: a follower has never called a member that joined after it.
- **The leader replaces names by IP addresses.** Not built: a client behind NAT resolves a name differently, and on Debian a machine's own name is 127.0.1.1.
- **The leader adds its result as a hint.** Built. It travels in `ReplicaLocation` with pipelines, copy sources and probed peers.

## Decision

A connection starts at once with the host's last result, and starts a lookup beside it. That one rule covers a failed connection, whose retry has the new address.
If the lookup shows that the address is outdated, the connection is closed: another node may have received that address, and a pooled link to it would fail for ever.

A hint may be wrong for its receiver, so the receiver's own lookup gets 20 ms first. That is the longest that a recovery waits for the name service, once per
hint. A hint replaces an own result only when it changes to an address outside that result, which shows that the host has moved.

The pipeline's token signs the hint. It has the highest field number of its message, so 0.4.0 encodes it to the same bytes as an unknown field, and no feature level is needed.

Servers turn the JVM's cache off. A node asks for a probe in its heartbeats, and is ready once any command of the leader has arrived. The request is in the
heartbeat because a flag in the leader would be lost in an election.

## Results

Real processes on four cores and loopback, one run each:

| Fault | Longest flush of four logs | Running nodes that became unreachable |
|---|---|---|
| Lookups fail for 75 s; a node is killed | 68 to 120 ms | 0 |
| Lookups fail after 10 s, under TLS; the leader and then a node are killed | 21 to 67 ms | 0 |

Members of 0.5.0 with storage nodes of 0.4.0 and clients of both releases wrote under TLS with hints. `NameServiceIT` gives writers and storage nodes no name service at all.
Its two tests fail without the hints and without the probe.
The tester's script for an address change now sets `node.host`, which nodes of one machine need. Its trigger and check are unchanged.

## Servers that exchange addresses

An independent model tester restarted three members at each other's IP addresses, with a name service that was 3 s late. They never elected a leader, and storage
nodes never became ready. A connection was compared only with the lookup at its start, and refused calls kept it from becoming idle.

Now an open connection repeats its lookup after 1 s, and then at intervals that grow by half up to 30 s. Connections to one host share lookups, and only a
successful one closes anything. A lookup after each refusal was not built: a wrong server also answers "not the leader", or succeeds with its own state.
In one run each, members were ready 1.4 s after the name service's update, and storage nodes 2.9 s.
`HostResolverTest.openConnectionSurvivesAnOutageAndClosesAfterALateUpdate` fails without the repetition.

## Limits

Readers get no hints. A name that resolves only for ready nodes, as in a default headless service of Kubernetes, keeps its node from becoming ready.
A name service that returns another subset of a host's addresses each time closes working connections.
A connection to the wrong server stays open until a lookup of its own process succeeds.
