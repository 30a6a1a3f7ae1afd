# The documents contradicted each other

**Found by** a review of the code and its documents, in 17 places. A summary had dropped a condition, or a page had kept an earlier number.

| Subject | What the documents now say |
|---|---|
| A flush and earlier bytes | A sealed block has fewer copies from the loss of a machine until its repair |
| Overload | It extends timeouts by up to 3 s, and a longer stall looks like a failure |
| Unknown lengths | A Java listing returns a flagged lower bound; calls without such a flag wait or fail |
| Complete files | A new file appears complete; `get -f` can overwrite in place |
| A killed upload | It leaves nothing once its lease has ended |
| A new client's 3 s | Only if its connections are refused |
| Names and groups | 256 KiB together, and 512 bytes for a stored name |
| Quota of a replacement | Only the oldest one gets the old file's length as credit, from level 3 |
| The promises' "one exception", the upgrade order of gateways, late duplicates at level 2 | See the README and the upgrade guide |

Earlier changes had already settled stamps of sealed replicas, the quiet period, formatting for a restore, repair after a restart, and the
delegated subject. Continuations and fan-out stay, and `next-block` and fan-out are described as options.

**Test and cost.** Only text changed, so there is neither.
