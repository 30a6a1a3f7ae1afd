# `find`, `ls -R`, `du` and `put` skipped renamed entries

**Found by** a model tester. A directory that was renamed during the walk was missing, with status 0.

**Cause.** Only `get`, `cp`, `chmod` and `chown` repeated their listings.

**Fix.** Reusing `WholeTreeWalk` would list every tree twice, and fail on each deletion or replacement, which a report can accept. `ReportingWalk` shares its set of visited IDs, but compares the directory's
counters of renames, and lists again only after one. `du` then takes its total from the atomic usage. The usage walk behind Hadoop's and WebHDFS's content summaries had the same mistake, and starts again after a rename.
`put` repeats its local walk until no directory's change time differs, and checks each file's inode after opening it. `fsck` already scans by ID after a rename.

**Test.** `RecursiveCommandsIT` and `LocalTreeWalkTest`.

**Cost.** A report makes two to four more calls, and `put` two more `stat` calls per entry; not timed. A tree with renames during eight passes is an error, unless all its initial entries were seen.
