# File IDs opened the files of an unlistable directory

**Found by** a model tester. Another user read every 0644 file of a 0711 directory or a 1733 drop box by counting through IDs, also in snapshots.

**Cause.** IDs are consecutive, and a lookup by ID asked only for execute access to the ancestors.

**Fix.** From level 6, a lookup by ID needs ownership, a signed handle, or each name of the path: listable, or supplied in `known_path`.
The plan was signatures, ownership or read access to every ancestor. That would have refused every follower, mount and `sync` below a 0711 `/home`, and a signature in each status
would have cost an HMAC per listed entry. So only `LocateBlocks` signs, for the user and the file, and a supplied name proves what a lookup by path would.
The token key signs. Its predecessor still verifies, and each response renews the handle, so a stream outlasts rotations while two of them revoke a leaked key.
A signed handle with `read_trash` also finds its file in the trash, which a mount's readers need. Followers never set that flag.

A query of only the length still reaches an *open* file without a handle, because the statuses and usages of older clients depend on it. It has no name, owner, mode or time.

Write access also sufficed to set any time, which evades retention. It now permits only the current time, within five minutes, because clients send their own clock's value for `touch`.

**Test.** `FileHandleIT` and `Level6NamespaceTest`. `PermissionsTest` asserted that such a lookup succeeds with hidden names; it now asserts the refusal, and the hidden names with a handle.

**Cost.** One HMAC per `LocateBlocks`, and one more to verify a handle; not timed. An idle stream fails after two rotations if its file was also renamed in an unlistable directory.

**A fault of the first fix,** found by another model tester: a deletion revived a handle that a `chmod` of an ancestor had revoked, because an entry of the trash has no ancestors.
From level 6 it stores their permissions, unless all users could search them.
