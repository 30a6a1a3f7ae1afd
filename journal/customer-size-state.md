# The metadata group at the customer's size

**Question.** With 50 million files and 100 million blocks, does a member's restart, an election, a wiped member, a node's repair, a snapshot, `fsck`, a backup or a restore crash or stall writers? A restore has never run at that size.
Each member needs 15 GB of disk, so three do not fit on one borrowed machine. The smallest cluster that answers it has one machine for each member, and one for the load.

## Runs

Four virtual machines with 8 cores, 32 GiB and 24 GB of free disk ran d8666993 without TLS, once. `ScaleBenchmark` simulated the 400 storage nodes. Four callers created files, and one changed a chain repeatedly, which takes two commits.

| Event | Duration | Chain change: p50, p99, longest, in ms |
|---|---|---|
| None | | 14, 26, 91 |
| A wiped member fetches 15 GB, beside a snapshot's creation and `fsck` | Under 6 min | Up to 27, 54, 165 |
| `admin backup`, 14.8 GiB | 211 s | Up to 26, 54, 99 |
| SIGKILL of the leader | | 17, 122, 1,276 |
| `rm -r` of a million files, with one member down | | 83, 286, 308 |
| `metadata --restore` of that backup, from a tmpfs | 56 s | |
| From the restored member's start until the group serves | 110 s | |

Nothing crashed. `fsck` was stopped after 100 s, at about 1.5 million files. The disks were too small to go on: compactions need a second copy of the files that a snapshot still links, and the members then exited with a message about the full disk.
A node's repair and 10,000 open logs were not tried.

## Deletions delayed chain changes

A step freed 256 objects, whose rows were not cached, and the next step followed at once. Nine of twelve stack samples of the leader's serving loop were in a command, and seven of them in such a step.
A pause between steps would leave each step as long as before, so it was not tried. At level 6, a background step now frees 32 objects. `MetadataServiceTest.deletedTreeIsFreedInStepsThatDelayNoChainChange` failed without that.

The same machines alternated two builds that differ only in this size, every 45 s, while they deleted from a restored state of 5 million files. Each cell is the range of a run's 10 s windows without a restart.

| Step | p50, ms | p99, ms | Files freed per second |
|---|---|---|---|
| 256 | 38; 35 to 37; 29 to 32 | 81; 53 to 74; 55 to 70 | 2,900; 5,900; 6,200 |
| 32 | 17 to 18; 17 to 20; 15 to 42 | 30 to 40; 26 to 47; 24 to 107 | 1,600; 1,800; 1,000 |

**The cost** is that space returns about three times more slowly. The last window, with 42 and 107 ms, is unexplained.

A first comparison, on 50 million files, is void. It restarted the members of d8666993 on a later build, which applies the unreleased level 6 differently, and their digests then differed. With one state machine, the restore and six kills of all members caused no difference.
