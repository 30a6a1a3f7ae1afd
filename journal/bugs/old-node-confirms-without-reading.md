# A node of 0.3.0 confirmed replicas without reading them

- **Found by** an independent model tester. In an unfinalized cluster, a holder on 0.3.0 returned from a pause with flipped bits. The leader deleted the intact copies that repair had made meanwhile, and `fsck` succeeded.
- **Cause.** 0.3.0 ignores `verified_replica_ids`, and `ReplicaCheck` took its plain listing for a verification. A purge of the quarantine had the same gap.
- **Fix.** The response has `replicas_verified`. Without it, a verification confirms nothing and is repeated with the usual backoff. Reported losses still count.
- **Tests.** Both tests of `UnverifiedReplicaTest` failed without the fix.
- **Cost.** While one of a block's three retained holders runs 0.3.0, its excess and quarantined replicas stay. A block with an excess replica stays in the repair backlog, and its other holders read it again about every 30 s. The load was not measured.
