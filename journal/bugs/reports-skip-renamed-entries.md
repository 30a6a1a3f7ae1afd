# `find`, `ls -R`, `du` and `put` skipped renamed entries

**Found by** a model tester. A directory that was renamed during the walk was missing, with status 0.

**Cause.** Only `get`, `cp`, `chmod` and `chown` repeated their listings.

**Fix.** Reusing `WholeTreeWalk` would list every tree twice, and fail on each deletion or replacement, which a report can accept. `ReportingWalk` shares its set of visited IDs, but compares the directory's
counters of renames, and lists again only after one. `du` then takes its total from the atomic usage. The usage walk behind Hadoop's and WebHDFS's content summaries had the same mistake, and starts again after a rename.
`put` repeats its local walk until no directory's change time differs, and checks each file's inode after opening it. `fsck` already scans by ID after a rename.

**Test.** `RecursiveCommandsIT` and `LocalTreeWalkTest`.

**Cost.** A report makes two to four more calls, and `put` two more `stat` calls per entry; not timed. A tree with renames during eight passes is an error, unless all its initial entries were seen.

**Faults of the first fix,** found by another model tester. `du` counted replaced files twice, because a walk of one level repeated its listing without a rename; it now compares the counters too.
`put` split a renamed directory that had gained a file, and gave the second part a public parent; that is now an error. It also failed beside mere creations. A local file system has no rename counter,
so `put` now accepts two further passes in which no visited inode has a new path and no older file appears. An entry is then missed only if it moves against the walk in three passes in a row.

The listings and times of such a walk equal those of mere creations, so no rule on them can accept only those. From its second pass, `put` therefore watches the directories with inotify (`RemovalWatch`), and accepts
a pass only if no entry has left one. A directory that was not watched from the start of the pass must be unchanged since then: a new one, one beyond the kernel's limit of watches, or one on a network file system.
`LocalTreeWalkTest.fileThatMovesAgainstEveryPassIsVisitedOrReported` was the expected failure. The cost is that `put` exits 1, after copying all that it saw, if each of eight passes overlaps such a change.
