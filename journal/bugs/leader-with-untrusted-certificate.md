# A leader whose new certificate the others refused kept leading

Found by an independent model tester.

## How it showed

The leader got a certificate of a new CA before the others trusted that CA. No election followed, and new clients failed after 60 s.

## Cause

Raft connections outlived the certificate of their handshake. A process can detect only its own expiry and revocation, not what its peers trust.

## Fix

A member closes its Raft connections in both directions when its certificate is replaced. If the followers refuse the new handshakes, they elect another leader.

## The same mistake elsewhere

Storage nodes and gateways keep their connections at a renewal, so that it interrupts no stream.
A storage node's heartbeats use a new connection, so it needs no fix. In one run on real processes with `repair.delay=10s`, a node with such a certificate
was dead and its blocks were repaired at the first check, about 15 s later. It was healthy again with its old certificate.

## Test

`MutualTlsTest.renewalClosesOnlyTheConnectionsOfAReauthenticatingNetwork`. It also shows that an ordinary network, which Raft used before, stays connected.

## Cost

Each renewal of a member's certificate reconnects its Raft connections. The pause was not measured.
