# A second CA's list made revoked certificates valid again

- **Found by** an independent model tester. During a CA rollover, the documented copy of the new CA's `crl.pem` let a revoked user of the old CA read again, and `admin reload` exited 0.
- **Cause.** Each CA writes only its own list, and a reload accepted that a trusted CA had lost its list.
- **Fix.** A reload refuses such a file and says to concatenate the lists. Until then, the revocations of both files apply.
- **Rejected.** Requiring a list of every CA would also protect a start, but a CA that has revoked nothing has none, so running rollovers could not restart. A process that starts on the wrong file, after the refusal or without a reload, has no evidence of the other list.
- **Test.** `RevocationIT.listOfASecondAuthorityDoesNotReplaceTheFirst` failed without the fix.
- **Cost.** None.

## A restart accepted the file that a reload refused

- **Showed** to an independent model tester: after a restart with only the second CA's list, a revoked user listed the root.
- **Fix.** The rejected rule above, after all: every load refuses a `crl.pem` that omits a trusted CA. `certs ca` writes an empty list, and `certs crl` prints one for an older CA.
  An empty list is not copied to identities, so a cluster that has revoked nothing still has no `crl.pem` and adds a CA as before.
- **Rejected.** Storing the last lists in each server's directory protects neither a new node nor a gateway.
- **Test.** `CertificatesCommandTest.startRefusesAListThatOmitsATrustedAuthority`. The tester's script took a refused start for a harness failure; its adapted copy follows the message and then makes the same check.
- **Cost.** A rollover that is in progress during the upgrade needs the second list first. A deleted `crl.pem` still revokes nothing.
