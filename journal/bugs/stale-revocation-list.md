# An older or absent crl.pem made a revoked certificate valid again

- **Found by** a model tester, from the record of [an earlier fix](second-ca-drops-revocations.md). A stale copy of the file took effect within a second, and `admin reload` exited 0.
- **Cause.** Each reload replaced the process's revocations, and nothing but the file held them across a restart.
- **Fix.** A process's revocations only grow. From level 6, the leader commits its own (`RevocationRecorder`), and every member adds the stored ones when it loads or applies them. A node gets the leader's with its registration, which precedes all service, at any level.
- **Rejected.** Refusing a shorter list would block a renewal, and other PKIs drop expired certificates from their lists. A file in each server's directory misses new nodes.
- **Tests.** `StaleRevocationListIT` installs an older list, deletes the list, and restarts one member and then all servers.
- **What remains.** A revocation that only a follower's file has is stored once that member leads.
- **Cost.** One row for each revoked certificate, about 45 bytes for each in a registration's response, and a comparison of two counts every 200 ms on a leader with TLS.

## After a restore, and without a quorum

| Case | Cause | Fix | Test |
|---|---|---|---|
| A restored member lacks the file. | The backup predates the revocation. | The restore's survey collects the nodes' revocations. | `RestoredRevocationIT` |
| A member without the file restarts alone. | Only snapshots are durable, and the log is replayed only under a leader. | Applying a revocation requests a snapshot. | `StaleRevocationListIT` |

Both were found by reading, and neither test was seen to fail for its reason. The second passed without the fix on an overloaded host, probably because slow applying had caused a snapshot.
Reading the log's tail at each start was rejected, because it would parse the tail twice. A member that is killed before that snapshot is complete, and also loses its file, still accepts the certificate until it has a leader.

## Running nodes, gateways and clients

| Case | Found by | Fix | Test |
|---|---|---|---|
| Only the members had the list, and a restore revived the certificate. | A model tester | A heartbeat's response has a digest of the leader's revocations, and a node requests them when it changes. | `RestoredRevocationIT` |
| A gateway, client or node restarts with an older list. | The record above | Each process stores the IDs that it has seen, in `tls.directory` or in systemd's state directory. Python does so too. | `RevocationIT`, an expected failure before; `test_revocations.py` |

A client has no other source that a revoked server could not forge. So a process that loses its list and the stored IDs together, or can write neither directory, is like a new one and cannot know.
The home directory was rejected, because a library should not write there unasked. A node learns a revocation within two heartbeats, and stores it within another second.
Each change sends every node the whole set, as a registration does. `StaleRevocationListIT` and `RestoredRevocationIT` delete the members' stored IDs, so they still test the metadata.
