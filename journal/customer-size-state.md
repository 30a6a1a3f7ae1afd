# The metadata group at the customer's size

**Question.** With 50 million files and 100 million blocks, does a member's restart, an election, a wiped member, a node's repair, a snapshot, `fsck`, a backup or a restore crash or stall writers? A restore has never run at that size.
Each member needs 15 GB of disk, so three do not fit on one borrowed machine. The smallest cluster that answers it has one machine for each member, and one for the load.
