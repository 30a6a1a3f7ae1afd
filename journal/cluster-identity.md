# Cluster and node identity

## Problem

A cluster was identified only by the typed `cluster.id`. Metadata formatted from the same file accepted the storage
nodes of the earlier format: one stopped the new leader with its higher witnessed index, and later all 87 replicas were
deleted. Two processes on copies of one directory displaced each other 16 times in 10 s. A node with 210,000 open
replicas could never register.

## Where the UUID comes from

| Option | Verdict |
|---|---|
| `--format` generates it | Members are formatted separately, so the operator would have to copy it, which makes it typed again. |
| A new command by the first leader | A version 1 backup restored after the upgrade would get another UUID than its nodes. |
| A hash of the token key in the first log entry | Chosen. Every version 1 state and backup already has that random key, so nothing is migrated. |

The UUID is stored only when the key is first rotated. Storing it at the upgrade would have made members differ at one
log index, depending on whether they replay that entry or load it from a snapshot.

A version 1 node has only the name. It is accepted if the metadata records its random 64-bit storage ID. Accepting empty
unknown nodes too was rejected, because their witnessed index can still be foreign. A refusal stops the node, so it
follows a read barrier.

## Two processes with one storage ID

A rate limit on registrations only slows the displacement, and refusing a new address forbids moving disks. The leader
instead probes the recorded address. A process serves only after it has registered, so whoever answers is another one.
That costs one round trip per start, or the 2 s probe timeout if the old machine is off.

## Paged registration

Each page is the same idempotent command. A page counter would break when a retry lists the replicas again, after some
were deleted. Pages are therefore in descending order of replica ID, and the node record keeps the lowest ID checked.
The first page then also has the highest ID, which reveals too short a metadata history before anything changes.
`ListNodes` was the only other membership or admin message without a bound, and is paged too.
