# A flipped bit in a node's list of peers blocked a restore

**Found by** simulator seed 1844 on 4229647d: the restore waited for `storage-3z7400`.

**Cause.** The file `nodes` had no checksum, so damage gave an address that the survey took for a silent node.

**Fix.** The file, which no release has, starts with a CRC32C. A damaged one counts as absent until the next heartbeat.

**Test.** That seed, and `KnownNodesTest`.
