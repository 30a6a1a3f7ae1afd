# A mount reported an existing file as absent

**Found by** a model tester. While another client renamed a directory away and back, `fstatat` through its descriptor gave `ENOENT`, and `rm -f` exited 0 without deleting.

**Cause.** A lookup read the entry by path, and confirmed its parent's path in a second call.

**Fix.** `GetStatus` takes the parent's path and ID, and checks them in the same query. The call then gives `ESTALE`. The second call stays for a leader of 0.5.0, which ignores that field.

**The same mistake elsewhere.** A rename, and an unlink without a trash, read their entry after the confirmation. They now use the same call. Mutations and listings already had a condition.

**Test.** `MountDurabilityIT.fileIsNeverAbsentWhileItsDirectoryMovesAwayAndBack` failed before.

**Cost.** The leader resolves one more path per lookup; not timed.

`MethodPoliciesTest` then showed that the parent's path was missing from the scope of `GetStatus`, so a failed condition could reveal a deletion before its fence. It is in that scope now.
