# Renewing a certificate dropped its groups and hosts

**Found by** an independent model tester. After `certs user NAME --force` or `certs node NAME --force`, as in the manual, the user had no groups and the node no additional hosts.

**Cause.** The new certificate was built from the arguments alone.

**Fix.** Without `--group` or `--host`, the command keeps the replaced certificate's values and prints them. An empty value removes them.

**Test.** `CertificatesCommandTest.renewalKeepsGroupsAndHostsUnlessTheOptionIsGiven` failed without the fix.

**Cost.** Removing a user's last group needs `--group ''`.

## A removed group stayed valid

- **Showed** in a review of the code: `certs user NAME --force --group FEWER` left the old certificate valid until its expiry.
- **Fix.** The command first revokes every unexpired certificate of that identity with a removed group. Revoking only the current one was not enough, because plain renewals leave older ones valid, so the CA now keeps them all.
  It does not know those that a release up to 0.4.0 has overwritten.
- **Test.** `CertificatesCommandTest.removalOfAGroupRevokesEveryCertificateThatHasIt`.
