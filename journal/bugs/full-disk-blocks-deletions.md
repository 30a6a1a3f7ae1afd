# A full disk blocked deletions and the next start

Found by independent model testers, and the last row by a review of the code.

| How it showed | Cause | Fix | Test that failed without it |
|---|---|---|---|
| After small files had exhausted the inodes, no node survived its second restart. | A start freed the inode of `reserve`, and a replica file took it. | A replica file or spare segment is created only if four inodes remain. The lack of a spare segment fails no start. | `FullDiskTest`, with one of two shard counts |
| Deleting a large file freed nothing. | The leader repeated 512 earlier deletions, which waited for the full journal. | The node answers `NO_SPACE` after 2 s, and the leader sends the next batch without removing any from the queue. | `FullJournalScenarioTest` |
| A full data disk never returned after a short absence. | Its return required a new marker. | It returns with its verified old marker. | `FullDiskTest` |
| With `LANGUAGE=de`, a full disk counted as a failed one. | The JDK exposes only the text of an error. | The node learns that text from `/dev/full`. | `TranslatedErrorTest` |

Failing a deletion at once broke `VolumeFaultTest`, in which the deletion itself frees the journal's space. Confirming it before it is durable was
rejected, because a deletion also fences a writer.

## The same mistake elsewhere

The periodic marker update already tolerated a full disk. Errors for quotas and file descriptors are still known by their English text only.

## Cost

Each new replica file creates and deletes four empty files; the effect on speed was not measured. A node whose `reserve` and inodes 0.3.0 has
already spent still needs one file moved away to start.
