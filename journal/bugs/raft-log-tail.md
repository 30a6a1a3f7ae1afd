# Damage to the last acknowledged entries passed for a torn tail

A review of the code found it. The acknowledged index was synced only every 50 ms. After a power loss it could be below entries that the
member had acknowledged, and damage to those was then cut off as an interrupted write. Only a witness could notice.

The file is now opened with `O_DSYNC`, so the index is durable before a follower replies and before the leader applies an entry.
The leader writes once for all committed entries. A failed write is permanent and fatal. The term in the same file had the same gap.

`AcknowledgmentFileTest` failed before. It checks the flag of the open descriptor, because no test can cut the power under real Ratis.
`RaftLogRecoveryTest` covers damage at and above the recorded index.

The cost is two more synchronous writes in the path of each metadata commit, one on a follower and one on the leader.
The median of 2,000 sequential `createDirectories` calls on three members was 3.5 to 4.4 ms with 0.3.0 and 4.5 to 6.0 ms afterward,
in three alternating runs on four cores of a loaded machine with one disk.
Flushes on a working chain do not use the metadata service. The format is unchanged.
