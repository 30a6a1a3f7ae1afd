# One connector jar for Hadoop 3.3.4 to 3.5

**Problem.** `ChainFileSystem` implements `LeaseRecoverable`, which Hadoop has from 3.3.6. On 3.3.4, as
in Spark 3.5, `ServiceLoader` threw `NoClassDefFoundError`. Hadoop does not catch that, so `hdfs://` failed too.
Hadoop registers `getClass()` of each provider, so a provider cannot choose another class.

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| A jar for each Hadoop version | The wrong one still breaks every file system. |
| Ship a copy of Hadoop's interface | Applications probe for it to choose how to recover HDFS leases, and would find one that the old HDFS does not implement. A child-first class loader would see two interfaces. |
| Register a base class, and select the subclass in a default `Configuration` resource | `new Configuration(false)` would silently lose `LeaseRecoverable` on current Hadoop. |
| Implement it through a bridge interface, and define an empty bridge where the supertype is missing | Chosen. The service file names the base class first, whose initializer defines the bridge. On current Hadoop no class is generated. |

The cost: if the jar arrives after discovery on old Hadoop, `fs.chainfs.impl` must name the base class.

## Checksums

A node reads and verifies a range, then folds the chunk checksums by multiplication in GF(2); the client folds the
ranges. Reading only the stored checksums would be faster, but would not verify the data, and a truncated extent or
a replica in the log needs bytes anyway. Checksum requests share the hedging, failover and corruption handling of reads.

Returning null unless `COMPOSITE_CRC` is configured would have kept DistCp's default command working, but
unverified, and `-update` would again skip changed files. It now fails, and DistCp's message names the setting.

The first `-blocksperchunk` test failed with a checksum mismatch, and concat was the first suspect. The test had called
`DistCp.execute()`, which, unlike `run`, leaves the listing shuffled, so DistCp concatenated the wrong chunks.

## Names with a colon

Hadoop's globber parses every name of a directory as a URI. Refusing such names would strand existing files, and
escaping them would give one file different names in different clients. `GlobSearch` replaces the globber, and a
test compares both on 19 patterns. `FileContext` offers no method to override.

## Identity

Always refusing `doAs` would exclude servers that impersonate, such as HiveServer2. Always ignoring it let one user
read another's files. An admin certificate now delegates, as it does in the gateway, and a user's certificate is refused.

## Defects of clients

- DistCp misnames the copy of a growing file between two local paths too. The gateway gives it two correct lengths, and a stale one would break P2. `GrowingSourceIT` requires the same result from both sources.
- `fsspec.mv` onto an existing file returns normally and changes nothing. HDFS 3.5.0 answers that `RENAME` with 200 and `false`, as the gateway does (`WebHdfsComparisonIT`), and fsspec 2026.9.0 does not read the answer.
  An error status would break Hadoop's `rename`, which must return `false`.
