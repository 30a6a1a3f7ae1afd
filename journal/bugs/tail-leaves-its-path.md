# `tail -F` stayed on the wrong file, or on none

Model testers found these on the released 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a rotation was undone, no further line was printed. | The current file's ID was removed from the queue also where it was the last entry. | The queue keeps every arrival, so its last entry has the path. A file that returns continues at its remembered offset. |
| After its directory was replaced, a `tail` that was behind skipped a file and ended on a rotated one. | The path's present file was queued ahead of older events. | The next event at the path names the file that came with the directory. A status counts only if no event follows it. |
| It exited when the rotated file moved into a private directory, or the new one had mode 0600 for a moment. | Each denial was fatal. | A denial is a notice. The file at the path is tried again. |

The same reading found four silent cases. A file that was truncated before its turn, a directory that left unread, and a rotated file that is left with a writer now give notices.
A file is taken for finished only after its metadata was read again. A writer that never pauses keeps its rotated file current for at most 5 s after the successor has bytes.

`TailModelIT` runs random rotations, returns, swaps of the directory, truncations and deletions against a follower that falls behind. Each record that a file had at the path must be printed once,
or a later notice must name the way in which it was lost. Three planted bugs must be found.
