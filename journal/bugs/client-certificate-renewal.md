# A running client never used a renewed certificate

Found by an independent model tester.

## How it showed

The process kept presenting its old user certificate. When that expired or was revoked, all its streams failed.

## Cause

A reload is verified by a handshake of the files with each other. A user's or admin's certificate cannot identify a server, so that always
failed.

## Fix

For such a certificate, only the server side of this in-memory handshake verifies its peer, which still proves the chain and the key. A
server still refuses to replace its certificate with a user's.

## The same mistake elsewhere

Servers and gateways have node certificates.

## Test

`RevocationIT.runningJvmUsesARenewedUserCertificate` failed without the fix.

## Cost

One more TLS context per load of a user's certificate.

## A busy client kept its old groups

An independent model tester found that a client with one call per second still had its old groups 70 s after a renewal. The identity belongs to a
connection, which never became idle.

An RPC connection whose certificate was replaced now finishes its pending calls and closes, and new calls use a new one. Closing it at once would
have failed calls. Chain connections stay, because tokens authorize them. Hadoop's `access` had the same mistake, and reads the certificate in each call now.

`RevocationIT.busyClientUsesItsRenewedGroupsAndKeepsItsStreams` and `IdentityIT.accessUsesTheGroupsOfARenewedCertificate` failed without the fix.
It costs one handshake per connection and renewal.

Another tester found that `access` then used a certificate that the client had refused, because its key did not match. It now asks the client for the
subject in use. `IdentityIT.accessIgnoresACertificateWithoutItsKey` failed without that.

## A new Hadoop instance failed during an invalid renewal

- **Found by** an independent model tester. While `certificate.pem` was truncated, a running process got no new `FileSystem` or `FileContext`.
- **Cause.** The connector still parsed that file itself to select an identity.
- **Fix.** It asks the client's runtime for the subject in use, also for the `doAs` check.
- **Test.** `IdentityIT.newInstanceIgnoresAnInvalidCertificateOfARunningProcess` failed before.
- **Cost.** Each `access` under TLS validates the settings again.
