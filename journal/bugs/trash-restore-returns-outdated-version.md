# `trash restore` returned an outdated version, or skipped one

**Found by** a model tester. After `put -f` and `rm -r` of an ancestor, a restore returned the replaced version. `restore -r` silently left older entries of one path in the trash.

**Cause.** A restore looked at ancestors only if the path had no entry, and `-r` ignored all but the newest entry.

**Fix.** From level 6, a restore without an ID is refused if a later entry of an ancestor contains the path. Refusing for every later ancestor was rejected, because a mount deletes a tree entry by entry.
`-r` restores without IDs, reports each older entry, and refuses a directory that was deleted with its ancestor. `--to` also accepts a full URI.

**Test.** `Level6NamespaceTest.restoreRefusesVersionThatAnAncestorsDeletionSupersedes` and `RecursiveCommandsIT`.

**Cost.** `restore -r` exits 1 if a path has several versions. Beyond 255 later deletions of its ancestors, a restore needs `--id`.

The first fix looked for a deleted ancestor only if the directory was absent. Another model tester showed that a writer's recreation of it hid the error, so `-r` now always looks.
