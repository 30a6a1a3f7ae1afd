# S3 over the same files

**Problem.** rclone and boto3 could not use ChainFS, and Polars could not use a secured cluster. S3 has flat keys, conditions on ETags and uploads in parts.
The namespace had a tree, conditions on IDs and lengths, and `concat`. An earlier implementation was lost before it reached main; its three wrong answers shaped this one.

## Decisions

| Subject | Options | Choice and reason |
|---|---|---|
| Server | S3Proxy; a handler in the gateway | The gateway. It already bounds memory, stages bodies and detects disconnects, and both endpoints now share that code. The AWS SDK has no verifier, so it is the tests' oracle. |
| ETag of a file that S3 did not upload | File ID, truncation count and length; the last block ID, as WebHDFS; an edit count | The edit count. The first repeats: a reader sees 10 bytes, a recovery keeps 5, and another writer appends 5. The second costs a listing one lookup per file, and read access. The count rises with every append and edit, which also drops a stored MD5. |
| Conditions | The gateway maps an ETag to an ID and a length; the state machine compares ETags | The state machine, in the command that publishes. The gateway's earlier check only saves a body. |
| Key order | The gateway merges `ListDirectory` pages; the leader walks the tree | The leader. A recursive page over 1,000 directories would take 1,000 calls. A subdirectory waits on a stack until the scan has passed `name/`. One call visits 256 directories at most, so that it does not delay chain changes. |
| Empty directories | Hide them; list them as `name/` | List them. Hiding makes a page's cost unbounded, and S3A and pyarrow expect the marker. |
| Parents after a delete | A flag on directories that S3 created; a rule on their attributes | The rule. With the flag, S3A's recursive delete of a tree that a log writer created would leave the tree. A directory stays if an upload would not create the same one again. |
| Parents with a running upload | Keep them; move the staged file up | Move it. Keeping them left an empty prefix when that upload failed. |
| Parts | Files in a hidden directory of the bucket, and `concat`; a directory without a parent | The second. A hidden directory appears in watches, snapshots and mirrors, escapes the quota of the key's own directory, and needs write access to the bucket. `concat` also takes only 4,096 sources. |
| A repeated completion | `NoSuchUpload`; store the upload ID in the object | Store it. A client whose gateway was killed would otherwise fail an upload that has succeeded. |
| Access keys | A file on each gateway; the metadata | The metadata, so that gateways stay stateless. A gateway caches a key for 2 s, and never uses an older entry. |

## Races that gave `NoSuchKey`

A reader holds a file ID, and an overwrite frees that file. Its `FILE_NOT_FOUND` then says nothing about the key. So only a lookup by path may become `NoSuchKey`:
a Get opens the path again until it has sent a byte, a copy starts again, and a Head is one query. `S3ObjectIT.keyIsNeverAbsentDuringOverwrites` runs all three beside a writer.

## Outside clients

The AWS CLI, boto3, rclone, Polars, pyarrow and deltalake passed at their first run, and again with a gateway and a storage node killed in the middle of their traffic.
S3A passes 163 of Hadoop's 186 contract tests, also with seven such kills. The other 23 are skipped, because S3A lacks the feature or differs itself.

ceph/s3-tests ran from outside the project: `test_s3.py` and `test_headers.py`, without the markers and names of unsupported features, and without `fails_on_aws`.
Of those 249 tests, 188 passed in the first complete run, and one skipped itself.

| Failures | Cause | Result |
|---|---|---|
| Every cleanup, before that run | `x-amz-bypass-governance-retention` was refused | Fixed: without object locks it has no effect |
| 2 | A malformed checksum gave `InvalidRequest` | Fixed: `BadDigest` |
| 17 | ACLs, mostly in the test's setup | Unsupported |
| 11 | GetObjectAttributes | Unsupported; Head with `partNumber` and ListParts have its data |
| 5 | Versioning | Unsupported |
| 5 | Both `a` and `a/b`, or content under `a/` | Documented difference |
| 2 | `If-None-Match` with an ETag on a write | Refused with `NotImplemented` |
| 1 | Another user may read a bucket | Documented: no permission is checked without TLS |
| 3 | A part number beyond the last gives 416 `InvalidPartNumber`, not 400 `InvalidPart` | Kept |
| 1 | A completion names one part twice | Kept: `InvalidPartOrder` |
| 1 | A negative `X-Amz-Expires` gives 400, not 403 | Kept |
| 1 | An error has no `RequestId` | Kept: no log has such an ID |
| 1 | A key with U+008A gives 404, not 400 | Kept: it is valid UTF-8 |
| 2 | botocore shows a non-ASCII header as Latin-1, and an encoded `Prefix` of a version 1 listing undecoded | Kept: the bytes are those that it sent, and it asked for the encoding |
| 7 | The test cannot make this botocore send its malformed header | No request with that header was sent |
| 1 | The test expects a server without buckets | The cluster had other buckets |

## Speed

From `java chainfs-bench/MeasureS3.java`, in a closed loop with real syncs, three runs each. Three metadata members, four storage nodes, the gateway and the callers
shared four cores of a **busy host** (load 90 to 150 on 32 cores), so only the ratios mean much.

| Work | S3 endpoint | Compared with |
|---|---|---|
| Put of 64 MiB, 4 callers | 176–228 MB/s | `bench stream`: 216–225 |
| Get of 64 MiB, 4 callers | 602–692 MB/s | `bench stream`: 952–1,072 |
| Put of 4 KiB, 64 callers | 678–747 per second | One MinIO server with four directories: 517–666 |
| Get of 4 KiB, 64 callers | 1,664–2,831 per second | The same: 3,813–4,115 |
| 1,000 keys from a directory of a million | p50 7–8 ms, p99 17–26 ms | |

Nothing was tuned.

| Target | Result |
|---|---|
| Large objects at 80% of Java's rate | Met for Put (82 to 101% per round), missed for Get (62 to 70%). The second socket and the caller compete for the same cores. Each run moved only 512 MiB. |
| Small objects at twice the rate of MinIO with four servers | Not measured: MinIO RELEASE.2025-01-20 refuses to form a cluster on loopback addresses in a container. Against one server, which needs no network between its drives, Put had 1.1 to 1.4 times its rate and Get 0.4 to 0.7. |
| A page of a million keys in 50 ms | Met |

A small Put cost 4.4 ms of CPU time: 0.7 in the gateway, 1.9 in the three metadata members and 1.8 in the storage nodes. It takes three log entries and a new chain, so the S3 layer is not its limit.
Publishing with the close would save one entry. A small Get cost about 0.5 ms, half of it in the gateway, where SigV4 is a quarter of the Java samples; a cache of signing keys would remove part of that.

## What an independent tester found

| Symptom | Cause | Fix and test |
|---|---|---|
| `aws s3 sync --delete` from a snapshot deleted every live key | A listing stayed out of `.snapshot` by finding nothing, although Get reached it | The listing is refused: `snapshotIsReadableButNeitherListedNorWritable` |
| Snapshots and mirrors had no content type or user metadata | The features were built at the same time, and neither passed the attributes on | A snapshot's reader gets them, and `sync` sets them with its origin tag: `snapshotsAndMirrorsKeepTheHeaders`. A mirror's ETag is opaque. |
| Parts exceeded the quota of a directory that was newer than their upload | Only the ancestors at the start were charged | Each part moves the charge to the current ancestors: `partsCountTowardADirectoryThatIsNewerThanTheirUpload` |
