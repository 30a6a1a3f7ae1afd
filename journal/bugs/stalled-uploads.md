# Stalled uploads blocked the gateway and outlived their clients

**Found by** an independent model tester, with one of three storage nodes down. After 520 abandoned `APPEND`s, no read or status was answered.
An abandoned `APPEND` also kept its lease, and stored its body when the node returned, after its client had renamed the file.

**Cause.** The blocking `close` of the file held one of 512 request threads, and ignored a disconnect.

**Fix.** The gateway closes asynchronously. A disconnect after the body, or a failed transfer that has written bytes, aborts the stream and starts the recovery of its lease.
`RecoverLease` names that lease by its handle, because the path may by then belong to another writer. The leader proposes the existing command of an expiry.

**The same mistake elsewhere.** A connected `CREATE` held a thread in `publish`. It now waits for its content without one. Streams already did.

**Test.** The four cases of `StalledUploadIT` that upload failed without the fix.

**Cost.** One request field, and a lease recovery for such an `APPEND`. A leader of 0.3.0 refuses the request, so the lease then lasts until it expires.
Bytes that had reached the storage nodes before the disconnect may survive the recovery, as those of any failed writer.
A disconnect behind more than the spool still [stays hidden](abandoned-append-order.md) during a stall.
