# The upgrade from 0.2.0 kept its security holes open longer than needed

Found by a review of the code.

The changelog upgraded the gateways after finalization, and the procedure omitted them. Until then a fenced writer could resume, a revoked
user was served, and a replaced 0600 file became readable.

The old code cannot change, so the fix is the order in docs/upgrade.md: members, gateways, storage nodes, finalization. Members come first,
because only a new leader stops a move or a backdating from expiring other users' files. Storage nodes take longest, so gateways precede them.

The cost is that resumes are refused while the storage nodes are upgraded. Parallel writers can exceed a quota until finalization.
No code changed; `UpgradeIT` checks the refusal and the replaced file's mode at level 2.
