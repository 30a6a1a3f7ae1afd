# `get -f` dropped the local file's ACL

**Found by** an independent model tester. A file with mode 0600 and an ACL entry for another user became a plain 0660: its group gained access, and that user lost it.

**Cause.** Only the mode was copied to the temporary file. With an ACL, its group bits are the mask.

**Fix.** Java has no API for POSIX ACLs, so `cp --attributes-only --preserve=mode` copies them. If that fails, the file is overwritten in place.
This also removes an ACL that the temporary file inherited from its directory.

**Test.** `LocalFilesTest.replacedFileKeepsItsAclAndInheritsNone` failed without the fix.

**Cost.** One process per replaced file; not timed.
