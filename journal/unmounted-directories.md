# Directories that are unmounted beneath a node

## Problem

A node opened every file by path. After `umount -l`, or after its directory was emptied, it created new replica files in the
bare mount point and acknowledged them. They vanished when the disk came back. Reads of the hidden files gave
`NoSuchFileException`, and a failed volume never returned without a restart.

## Options

None of these was timed; the choice is about what each can detect.

| Option | Verdict |
|---|---|
| Read the marker once per heartbeat | Acknowledges into the mount point until the next check. |
| Compare the directory's device and inode | Misses a directory that is emptied in place. |
| `openat` through `SecureDirectoryStream` | Never touches the mount point, but keeps writing to an emptied directory, and the JDK lacks it on some systems. |
| **Compare the device and inode of the lock file** | Chosen. The node holds the file open, so its numbers cannot be reused. One `stat` before and after each change, and one after each sync, including each journal write. |

A read that succeeds needs no check, because its checksums include the storage and instance IDs. So a disk that has become
read-only can still be read.

## Waiting instead of stopping

The first plan was to stop the node, as for any other journal error. But the default layout has one directory: the service
manager would restart the node, which would find an empty directory, format it, and acknowledge into the mount point as a new
node. So `DirectoryUnavailableException` shares the retry path of a full disk. The node sends no heartbeats meanwhile, so repair
starts if the disk stays away. If another lock file appears at the path, waiting is pointless, and the node stops.

A failed data volume is unlocked, so that it can be unmounted. The poll reads the marker before it locks, and so creates no file
in the mount point. It returns the volume only for the same volume ID and no older sequence number, after writing a marker. The
delay doubles up to 16 s for a disk that keeps failing.

## What the tests found

- A check of all directories once per second changed the random latencies of two unrelated tests, and woke idle nodes. The
  heartbeat already measures the data directories, so the journal's check moved there too.
- The first version replaced every error of a task on a failed volume with the volume's failure. The new case of `StoreCrashTest`
  failed at seed 0: that error was not retryable, so deleting a surplus segment stopped a node with an unmounted journal.
- Seed 60 was a wrong expectation. A crash can undo a deletion whose file is gone, and that replica stays unavailable until it
  is deleted again.

## A start without any disk

A node whose disks are all unmounted has no state that could refuse the start. It formatted the mount points, displaced its
former self at the leader, and acknowledged files that the next mount hid.

| Option | Verdict |
|---|---|
| Require `--format` for every new node | Closes the case fully, but breaks every documented way to add a node. |
| Keep the identity outside the data directories | Needs a second writable place, which containers lack. |
| Refuse only if the address's owner holds replicas | Fails after repair has emptied the owner, which a restart loop waits for. |
| **Refuse a node that has never joined at the address of any known node** | Chosen. The owner's record stays until it is replaced or decommissioned, so the refusal needs no state on the node. |

The declaration is the same `replaced` file. A new node keeps it until its registration, so a crash in between needs no second one.
The check is the leader's and not the state machine's, so level 2 applies entries as before. It does not cover a machine that
also has a new address, or a wrongly declared node that is left in the mount point: that is a known node.
