# Certificates and the TLS path

## Key types

Handshakes run on the event loop that also serves flushes, and they are frequent: an idle RPC
connection closes after 4 s, and a writer renews its lease every 15 s. BoringSSL does the key exchange
and the operations on the peers' keys, but Netty passes the certificate chain to the JDK's trust
manager, so the JDK verifies the CA's signature.

CPU time per verification on JDK 17.0.15, in four rounds of 500 on a busy host:

| CA key | Time |
|---|---|
| ECDSA P-256 | 1,453 to 1,709 µs |
| RSA 3072 | 117 to 172 µs |

The CA therefore has an RSA key. The peers have P-256 keys, because they sign in every handshake, and
RSA is slow at signing. The JDK caches the result for recently seen certificates, so the choice matters
only with many distinct identities or after a restart. Whole handshakes were not timed.

Bouncy Castle encodes the certificates. The JDK has no public API for that, `keytool` exports no PEM
keys, and `netty-pkitesting` is meant for tests.

## Copies

From reading the code; not measured. Sending encrypts from the shared payload buffer into records of
16 KiB. Receiving decrypts into a buffer that `SslHandler` allocates, and a frame that spans several
reads is then copied once into its own buffer. Without TLS, the socket fills that buffer directly.
Avoiding the copy requires driving `SSLEngine` without `SslHandler`, which is not worth its risk before
a profile shows the copy. TLS reads are also limited to Netty's default of 64 KiB.

## Handshake errors

A failed handshake was first `PERMISSION_DENIED`, which callers treat as final. One metadata member with
an expired certificate would have ended every writer and stopped every storage node that contacted it.
It is now `UNAVAILABLE`, so callers try the other members. The cost is that a misconfigured client
reports its error after 3 s instead of at once.

## HTTP roles

At first, any certificate could read every HTTP path. The status page names files in recovery, whatever
their directories' modes, so it now needs the role `admin`. Requiring that for `/metrics` too would put
a key with access to all files on the monitoring server.

## Revocation and expiry

In 0.2.0 a certificate was checked at a full handshake, and a revocation at `admin reload`. That missed the gateway, which
the command does not reach, clients of a running JVM, resumed sessions, and expiry on open connections. `RevocationIT`
failed in all five cases on that code.

| Option | Result |
|---|---|
| Register gateways with the cluster, so that `admin reload` reaches them | Rejected: it gives a stateless server a registration, and still misses clients |
| Turn resumption off and limit a connection's age | Rejected: every reconnection of a chain link would cost a full handshake |
| Every process checks the versions of four files, and its open connections, once a second | Kept: one mechanism for all listeners and clients, and one thread per JVM that uses TLS |
| The gateway names its user's certificate in the delegated subject | Also kept: after `admin reload` the user is refused even by a gateway whose list is old. Servers of 0.2.0 ignore the attribute |

- Closing a channel from the handshake's listener is not enough: the rest of the same read would still be delivered.
  The monitor fires an exception, after which the last handler ignores input.
- A directory whose key does not match still contributes its revocations. Otherwise a client whose own certificate is in the
  new list would keep accepting a server from the same list.
- Wrong guess: that Jetty's handshake event names the socket. It names the decrypted endpoint, whose connection closes at the
  upgrade to a WebSocket, so the first version stopped monitoring exactly the WebSockets.
