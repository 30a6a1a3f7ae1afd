# Copies and restores exposed private files

**Found by** a model tester. `cp -p` gave the destination's group the source's group access until its end, and for good after SIGTERM. `trash restore` recreated a 0700 parent as 0755.

**Cause.** `cp` created entries with the source's mode but the parent's group. A restore derived its parents' mode from the surviving ancestor.

**Fix.** While a copy has another group than its source, that group and others get only the bits that both had. `cp -p` sets group and mode in one call, also narrows an existing directory
first, and no longer publishes with a replaced file's mode. From level 6, a restore creates parents with mode 0700. Storing every ancestor's mode would multiply the size of a trash record.

The same mistake was in `cp` without `-p`, in `cp -p` by a user outside the source's group, and in `put` and `append`, which uploaded a 0600 file as 0644.

**Test.** `RecursiveCommandsIT` and `Level6NamespaceTest.restoreRecreatesParentsAsPrivate`.

**Cost.** `cp` makes one more call per directory. An administrator who restores a user's file without its parents must give them to that user.
