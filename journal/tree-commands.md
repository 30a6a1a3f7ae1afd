# Commands on large trees, and their start with TLS

**Problem.** For 20,000 files of 1 KiB, `put`, `fsck` and `chmod -R` took 10, 15 and 64 times as long as `ls -R`. A command took two to three times as long with TLS.

All figures are from a busy host with a load average of about 60, so only their ratios mean something. `ls -R` took 1.4 s.

| Command | Cause | Change | Result |
|---|---|---|---|
| `fsck` | One serial call per file, and then a scan of all blocks by ID, which repeats the work | `TreeCheck` does the cheaper of the two. It scans after a walk only if the tree's counters show a move, or it has staged files. | 1.6 s for the directory, and 1.8 s for 40,000 files from the root |
| `chmod -R` | Two serial calls per file | 256 files at once. Directories stay serial, because their change may grant the access that a listing needs. | 2.6 and 3.0 s |
| `put` | 64 files at once, and a buffer of 256 KiB for each, which was the most frequent frame of the profile | 256 files, and a buffer that starts at 8 KiB. Measured only together. | 6.0 and 5.7 s, against 10.1 and 11.4 s in alternating runs |
| `ls` with TLS | Netty puts the key of each of three contexts into a PKCS #12 store in memory, with 100 ms of key derivation each. The class archive lacked 700 classes. | A JKS store, and a training cluster with TLS. Measured only together. | 1.06 and 1.08 s, against 1.61 and 1.69 s |

A batched walk was rejected for `fsck`: it cannot be faster than `ls -R`, which would take about an hour for 50 million files.

A caller without an administrator's rights still walks, because a scan omits unreadable files silently. So does the check of a subtree's trash.
The scan has not been timed on more than 40,000 blocks.

**Wrong guess.** A block in the trash was expected to have no path. It has an internal one, which the scan printed. `FsckSubtreeIT` caught that.
