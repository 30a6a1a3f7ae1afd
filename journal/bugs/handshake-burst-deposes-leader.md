# A burst of clients' handshakes deposed a healthy leader

**Found by** a model tester of 224380f1, which caused it: 18,000 simultaneous handshakes led to an election in three of four bursts, and in none of four before.

**Cause,** by reading. A large Raft batch now opens a connection of its own, and no heartbeat is sent meanwhile. Its handshake waited on the same threads as those of the clients.

**Fix.** The Raft port has its own handshake thread.

**Test.** `MutualTlsTest.reauthenticatingNetworkWaitsForNoOtherHandshake`. The tester's burst was not repeated.
