# Replica identity, and where a seal is final

## Problem

Most of the public bugs in the failure list have one shape: a message about "block B on node N"
arrives late and is applied to a different incarnation of that replica (scenarios 13, 15, 16, 26). The
starting design adds a replica instance to block and stamp, but leaves open who issues it and whether
a node may hold two.

## Options

These were decided by counterexample, before any measurement.

1. **One replica per block and node; a newer instance replaces the older.** Rejected. On a three-node
   cluster, B restarts and is the only possible replacement for itself. Its new instance overwrites the
   committed one, and A and C die before the pipeline commit. B then holds an instance that metadata
   does not trust, and flushed bytes are lost with only two machines gone.
2. **The node issues the instance ID.** Metadata cannot record a pending target before the node has
   answered, so inventory needs a grace period to tell a new replica from an orphan.
3. **Metadata issues a cluster-wide replica ID, and nodes key everything by it.** Chosen. An ID is
   recorded before any node hears of it and never returns after removal. "Issued and not referenced"
   is then a stable property, so even a deposed leader's deletion is correct, and no timer is involved.

Stamps are cluster-wide too. A stamp therefore identifies a stream, and a packet needs no block or
replica ID: the header is 22 bytes, and a member forwards a packet byte for byte.

## Seal after the commit, not before

The starting design seals replicas at the recovery stamp and then commits. A failed attempt leaves
seals that a later attempt must undo: it can choose a longer length (another member answers) or a
shorter one (the longest has died). That needs "unseal" and "extend a sealed file" in the store.

Instead, recovery only brings three replicas to *at least* the chosen length, commits, and seals
afterward. A seal on a node is then always final, a sealed replica needs no stamp, and members that
already have the chosen length need no second round trip. The cost is that a lost seal command leaves
an open replica of a sealed block until registration or inventory finds it. It is readable meanwhile.

## A fence must not launder a stale replica

The first draft let a fence raise the stamp and return the old one, for the leader to judge. After a
leader change, the second attempt would see the first attempt's stamp on a rolled-back replica and
trust it. The request now carries the committed stamp and length, and the node refuses without changing
anything.
