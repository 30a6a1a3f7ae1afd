# Hadoop's shell destroyed an open log, and exited 0

**Found by** a model tester. `hadoop fs -put -f` and `-cp -f` on a live log left no trace of its flushed bytes.

**Cause.** The shell overwrites by deleting, and the connector's `delete` was permanent. So were WebHDFS's and Flink's, and Flink's `OVERWRITE`.

**Fix.** These deletions set `trash_if_written`. At the commit, an entry that is or contains a file with an active, suspended or appending writer moves to the trash.
A status before the deletion would race with a new writer. Below level 6 the leader decides just before it proposes, which leaves that small window.
Refusing was rejected, because Hadoop's contract and job clean-ups delete open files.
With `trash.retention=0s`, the deletion of a file with a writer is refused at the commit, from level 6, which covers the shell's overwrite and a move by copying. `DisabledTrashScenarioTest` failed before.
A directory is then still deleted permanently, because a job's clean-up would otherwise fail on the open files of its killed tasks.

**Test.** `FsShellIT.overwriteAndDeletionKeepAnOpenLogInTheTrash`, `FlinkFileSystemIT.overwriteAndDeletionMoveAnOpenFileToTheTrash` and `Level6NamespaceTest`.

**Cost.** Such a tree holds its quota until it is purged.

**Script.** The tester's script demanded a refusal. [Its adaptation](../programs/hadoop-shell-overwrite.patch) also accepts the flushed record from `trash restore`. It holds, and still exits 1 on 0.5.0.

**A fault of the first fix,** found by another model tester: level 5 has no index of suspended files, so the leader missed one inside a directory.
There it now searches up to 1,000 entries, and moves a larger tree to the trash until the finalization.
