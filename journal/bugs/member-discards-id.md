# A passing disk error made members discard their IDs

Independent model testers found it. After one start with a wrong permission, no leader was ever elected and `--restore`
refused all three directories. An election on full disks ended the same way. At the descriptor limit a member kept running
but never stood for election again. The last member of a shrunk group discarded its ID because of one damaged file.

## Cause

- `DurableFiles.listDirectory` took any failed `stat` for an empty directory, which read as "no snapshot".
- Ratis renames its vote file although the write failed, and the empty file read as damage.
- An exception ends Ratis's election thread, and a follower whose write of the term failed still acknowledged that term.
- A member gave up its ID without asking a peer, counted the founders instead of the voters, and never looked at the old files again.

## Fix

- Only `NoSuchFileException` means absent. Any other error stops the process.
- The file `acknowledged` has every term in which the member voted, stood or acknowledged, before any message leaves. An empty or
  outdated vote file is rebuilt from it, with no further vote in that term. Ratis keeps its writer in a private field, so the
  rename itself remains, but it loses nothing.
- `ElectionControl` repeats a failed vote write and restarts the election. A second failure is fatal.
- A damaged member stops if the other voters are no majority, according to its peers or else to what is readable on its disk.
- At a start, an ID that has received nothing gives way to the previous one if that verifies. This also repairs directories of 0.3.0.
  `--restore` reads the previous ID until the new one is promoted. An ID that a peer proved rolled back is marked `retired` and does neither.

## Other places

All uses of `Files.exists` and `isDirectory` in the module were read. `MemberDirectory.readIdentity`, `RestoreSource` and the version 1
configuration file had the mistake too. `Files.notExists` is false on errors. In `LogDirectorySyncer` an error only adds a sync, and in `MetadataBackup` a refusal.

## Test and cost

`DiskErrorTest`, on real Ratis; every test method failed before. The marker is the only new file, and 0.3.0 ignores it.
