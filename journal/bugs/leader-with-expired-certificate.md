# A leader with an expired certificate kept leading

Found by an independent model tester.

## How it showed

Its certificate had been renewed with a shorter validity. After that expired, every new client timed out.

## Cause

Its Raft connections still carried the previous, valid certificate, and a process checked only its peers.

## Fix

A process whose own current certificate has expired or is revoked closes all its connections, so the others elect a leader.

## The same mistake elsewhere

The check is in `PeerMonitor`, which every listener and client uses. A complete identity of another CA is covered by the check of the peers.

## Test

`MutualTlsTest.expiryOfARenewedCertificateClosesTheConnectionsOfItsPredecessor` failed without the fix.

## Cost

None.
