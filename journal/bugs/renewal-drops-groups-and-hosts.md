# Renewing a certificate dropped its groups and hosts

**Found by** an independent model tester. After `certs user NAME --force` or `certs node NAME --force`, as in the manual, the user had no groups and the node no additional hosts.

**Cause.** The new certificate was built from the arguments alone.

**Fix.** Without `--group` or `--host`, the command keeps the replaced certificate's values and prints them. An empty value removes them.

**Test.** `CertificatesCommandTest.renewalKeepsGroupsAndHostsUnlessTheOptionIsGiven` failed without the fix.

**Cost.** Removing a user's last group needs `--group ''`.
